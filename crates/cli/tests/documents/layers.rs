//! The tables of modules in `protocol` and `node` are true: each module imports only those in earlier rows, or earlier
//! in its own row. So there is no import cycle.

use syn::visit::{self, Visit};
use syn::{ItemMod, ItemUse, Path, UseTree};

use crate::terminal::{files_under, read};

#[test]
fn imports_run_one_way() {
    let mut wrong = Vec::new();
    for root in ["crates/protocol/src", "crates/node/src"] {
        let order = modules_in_table(&read(&format!("{root}/lib.rs")));
        // The row of the module that holds this path.
        let rank = |path: &[String]| order.iter().position(|listed| path.starts_with(listed));
        for file in files_under(root, "rs") {
            let parts = file[root.len() + 1..].trim_end_matches(".rs").split('/');
            let module: Vec<String> = parts.filter(|part| *part != "mod").map(String::from).collect();
            let only_lists_modules =
                order.iter().any(|listed| listed.len() > module.len() && listed.starts_with(&module));
            if module == ["lib"] || only_lists_modules || module.iter().any(|part| part == "tests") {
                continue;
            }
            let own = rank(&module)
                .unwrap_or_else(|| panic!("{root}/lib.rs does not list `{}`", module.join("::")));
            let mut imports = Imports { module, paths: Vec::new() };
            imports.visit_file(&syn::parse_file(&read(&file)).unwrap());
            // A name that the crate's root only re-exports has no rank, since it could hide a cycle.
            let later = imports.paths.into_iter().filter(|it| rank(it).is_none_or(|theirs| theirs > own));
            wrong.extend(later.map(|path| format!("{file} imports crate::{}", path.join("::"))));
        }
    }
    assert!(
        wrong.is_empty(),
        "move what is shared to an earlier module, or name the module that defines it: {wrong:#?}"
    );
}

fn modules_in_table(lib: &str) -> Vec<Vec<String>> {
    let first_cells = lib.lines().filter_map(|line| line.strip_prefix("//! |")?.split('|').next());
    let names = first_cells.flat_map(|cell| cell.split('`').skip(1).step_by(2));
    names.map(|name| name.split("::").map(String::from).collect()).collect()
}

/// What one file takes from its own crate, as paths from the root.
struct Imports {
    module: Vec<String>,
    paths: Vec<Vec<String>>,
}

impl Imports {
    fn add(&mut self, path: &[String]) {
        let supers = path.iter().take_while(|part| *part == "super").count();
        if path[0] == "crate" && path.len() > 1 {
            self.paths.push(path[1..].to_vec());
        } else if supers > 0 && path.len() > supers {
            self.paths.push([&self.module[..self.module.len() - supers], &path[supers..]].concat());
        }
    }

    fn add_tree(&mut self, prefix: &[String], tree: &UseTree) {
        let with = |name: &dyn ToString| [prefix, &[name.to_string()]].concat();
        match tree {
            UseTree::Path(path) => self.add_tree(&with(&path.ident), &path.tree),
            UseTree::Group(group) => group.items.iter().for_each(|tree| self.add_tree(prefix, tree)),
            UseTree::Name(name) => self.add(&with(&name.ident)),
            UseTree::Rename(name) => self.add(&with(&name.ident)),
            UseTree::Glob(_) => self.add(&with(&"*")),
        }
    }
}

impl Visit<'_> for Imports {
    fn visit_item_use(&mut self, item: &ItemUse) {
        self.add_tree(&[], &item.tree);
    }

    fn visit_path(&mut self, path: &Path) {
        self.add(&path.segments.iter().map(|part| part.ident.to_string()).collect::<Vec<_>>());
        visit::visit_path(self, path);
    }

    fn visit_item_mod(&mut self, item: &ItemMod) {
        if item.ident != "tests" {
            visit::visit_item_mod(self, item);
        }
    }
}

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
        let rank = |module: &str| order.iter().position(|listed| listed == module);
        for file in files_under(root, "rs") {
            let path: Vec<_> = file[root.len() + 1..].trim_end_matches(".rs").split('/').collect();
            if path == ["lib"] || path.contains(&"tests") {
                continue;
            }
            let own = rank(path[0]).unwrap_or_else(|| panic!("{root}/lib.rs does not list `{}`", path[0]));
            let depth = path.iter().filter(|part| **part != "mod").count();
            let mut imports = Imports { depth, modules: Vec::new() };
            imports.visit_file(&syn::parse_file(&read(&file)).unwrap());
            // A name that the crate's root only re-exports has no rank, since it could hide a cycle.
            let later = imports.modules.into_iter().filter(|it| rank(it).is_none_or(|theirs| theirs > own));
            wrong.extend(later.map(|module| format!("{file} imports crate::{module}")));
        }
    }
    assert!(
        wrong.is_empty(),
        "move what is shared to an earlier module, or name the module that defines it: {wrong:#?}"
    );
}

fn modules_in_table(lib: &str) -> Vec<String> {
    let first_cells = lib.lines().filter_map(|line| line.strip_prefix("//! |")?.split('|').next());
    first_cells.flat_map(|cell| cell.split('`').skip(1).step_by(2)).map(String::from).collect()
}

/// The names that one file takes from its crate's root.
struct Imports {
    /// How many `super`s lead from the file to the root.
    depth: usize,
    modules: Vec<String>,
}

impl Imports {
    fn add(&mut self, path: &[String]) {
        let to_root = if path[0] == "crate" { 1 } else { self.depth };
        if path.iter().take(to_root).all(|part| part == "crate" || part == "super") {
            self.modules.extend(path.get(to_root).cloned());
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

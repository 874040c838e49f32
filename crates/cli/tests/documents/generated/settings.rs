//! Settings: the fields of the structs that they are read into, with their doc comments, defaults and valid ranges.

use syn::visit::Visit;
use syn::{Expr, Field, Item, ItemStruct, Member, Stmt, Type};

use super::source::{Source, Value, doc_comment};
use super::{MISSING, table};

pub fn node() -> String {
    let files =
        ["crates/node/src/config.rs", "crates/protocol/src/config.rs", "crates/storage/src/options.rs"];
    toml_tables(&Source::parse(&files), "NodeConfig", "")
}

pub fn region() -> String {
    toml_tables(&Source::parse(&["crates/node/src/config.rs"]), "RegionConfig", "")
}

pub fn cluster() -> String {
    toml_tables(&Source::parse(&["crates/wire/src/cluster.rs"]), "Cluster", "")
}

pub fn client() -> String {
    let source =
        Source::parse(&["crates/client/src/machine/tuning.rs", "crates/client/src/machine/group/mod.rs"]);
    let section = |name| format!("### `{name}`\n\n{}", settings(&source, name, fields(&source, name)));
    ["Tuning", "GroupOptions"].map(section).concat()
}

/// The struct's own settings, and then a section for each field that is a table.
fn toml_tables(source: &Source, name: &str, prefix: &str) -> String {
    let (nested, own): (Vec<_>, Vec<_>) =
        fields(source, name).partition(|it| table_type(source, &it.ty).is_some());
    let mut text = settings(source, name, own.into_iter());
    for field in nested {
        let path = format!("{prefix}{}", field.ident.as_ref().unwrap());
        let heading =
            if type_names(&field.ty)[0] == "Vec" { format!("[[{path}]]") } else { format!("[{path}]") };
        let about = doc_comment(&field.attrs);
        text += &format!("### `{heading}`\n\n{about}{}", if about.is_empty() { "" } else { "\n\n" });
        text += &toml_tables(source, &table_type(source, &field.ty).unwrap(), &format!("{path}."));
    }
    text
}

fn settings<'a>(source: &Source, name: &str, own: impl Iterator<Item = &'a Field>) -> String {
    // `[storage]` overrides the store's options, which have the defaults and most of the comments.
    let base = if name == "StorageConfig" { "Options" } else { name };
    let strings = source.strings();
    let row = |field: &Field| {
        let key = field.ident.as_ref().unwrap().to_string();
        let inherited = fields(source, base).filter(|it| it.ident == field.ident);
        let mut comments = [field].into_iter().chain(inherited).map(|it| doc_comment(&it.attrs));
        let mut meaning = comments.find(|it| !it.is_empty()).unwrap_or(MISSING.into());
        for rule in strings.iter().filter_map(|it| it.strip_prefix(&format!("{key} must be "))) {
            meaning += &format!(" It must be {rule}.");
        }
        let default = default(source, base, &key).map(|value| value.describe(&key));
        [format!("`{key}`"), default.unwrap_or_default(), meaning]
    };
    let rows: Vec<_> = own.map(row).collect();
    if rows.iter().all(|[_, default, _]| default.is_empty()) {
        table(["Setting", "Meaning"], rows.into_iter().map(|[key, _, meaning]| [key, meaning]))
    } else {
        table(["Setting", "Default", "Meaning"], rows)
    }
}

fn find_struct<'a>(source: &'a Source, name: &str) -> Option<&'a ItemStruct> {
    source.0.iter().find_map(|item| match item {
        Item::Struct(it) if it.ident == name => Some(it),
        _ => None,
    })
}

fn fields<'a>(source: &'a Source, name: &str) -> impl Iterator<Item = &'a Field> + use<'a> {
    let is_hidden = |it: &syn::Attribute| it.path().is_ident("doc") && it.meta.require_list().is_ok();
    let fields = &find_struct(source, name).unwrap_or_else(|| panic!("there is no struct {name}")).fields;
    fields.iter().filter(move |field| !field.attrs.iter().any(is_hidden))
}

/// The struct with named fields that a type is or holds.
fn table_type(source: &Source, ty: &Type) -> Option<String> {
    let is_table = |name: &String| {
        find_struct(source, name).is_some_and(|it| matches!(it.fields, syn::Fields::Named(_)))
    };
    type_names(ty).into_iter().find(is_table)
}

/// Outermost first.
fn type_names(ty: &Type) -> Vec<String> {
    struct Collector(Vec<String>);
    impl Visit<'_> for Collector {
        fn visit_ident(&mut self, it: &syn::Ident) {
            self.0.push(it.to_string());
        }
    }
    let mut collector = Collector(Vec::new());
    collector.visit_type(ty);
    collector.0
}

/// What the struct's own `impl Default` gives the field.
fn default(source: &Source, name: &str, key: &str) -> Option<Value> {
    let literal = source.0.iter().find_map(|item| match item {
        Item::Impl(it) if type_names(&it.self_ty) == [name] && it.trait_.as_ref()?.1.is_ident("Default") => {
            let syn::ImplItem::Fn(function) = it.items.first()? else { return None };
            let Stmt::Expr(Expr::Struct(literal), _) = function.block.stmts.last()? else { return None };
            Some(literal)
        }
        _ => None,
    })?;
    let field = literal.fields.iter().find(|it| matches!(&it.member, Member::Named(it) if it == key))?;
    Some(
        source
            .evaluate(&field.expr)
            .unwrap_or_else(|| panic!("cannot evaluate the default of {name}::{key}")),
    )
}

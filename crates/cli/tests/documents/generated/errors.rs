//! Errors: Rust's variants with their messages, Python's exceptions with their docstrings, and HTTP's codes.

use std::collections::{BTreeMap, BTreeSet};

use syn::parse::ParseStream;
use syn::visit::{self, Visit};
use syn::{Expr, Item, Lit, LitStr, Variant};

use super::source::{Source, doc_comment, last_name};
use super::{MISSING, rows, table};
use crate::terminal::{files_under, read};

pub fn rust() -> String {
    let wire = ["append", "request", "hello", "topic", "bookmark", "ids"]
        .map(|it| format!("crates/wire/src/{it}.rs"));
    let client = ["crates/client/src/error.rs", "crates/client/src/metadata.rs"];
    let source =
        Source::parse(&client.into_iter().chain(wire.iter().map(String::as_str)).collect::<Vec<_>>());
    let mut text = String::new();
    for item in &source.0 {
        let Item::Enum(error) = item else { continue };
        let row = |it: &Variant| Some([format!("`{}`", it.ident), describe(&source, it)?]);
        if let Some(rows) = error.variants.iter().map(row).collect::<Option<Vec<_>>>() {
            let about = Some(doc_comment(&error.attrs)).filter(|it| !it.is_empty()).unwrap_or(MISSING.into());
            text += &format!("### `{}`\n\n{about}\n\n{}", error.ident, table(["Variant", "Message"], rows));
        }
    }
    text
}

/// None if the variant is not an error's.
fn describe(source: &Source, variant: &Variant) -> Option<String> {
    let attribute = variant.attrs.iter().find(|it| it.path().is_ident("error"))?;
    let format_string = |input: ParseStream| {
        let text = input.parse::<Option<LitStr>>()?.map(|it| it.value());
        while !input.is_empty() {
            input.step(|cursor| Ok(((), cursor.token_tree().unwrap().1)))?;
        }
        Ok(text)
    };
    let mut message = attribute.parse_args_with(format_string).unwrap().unwrap_or("{0}".into());
    let inner = variant.fields.iter().find_map(|field| {
        let syn::Type::Path(ty) = &field.ty else { return None };
        let name = ty.path.get_ident()?;
        source.0.iter().any(|it| matches!(it, Item::Enum(it) if it.ident == *name)).then(|| name.to_string())
    });
    while let Some((before, rest)) = message.split_once('{') {
        let (name, after) = rest.split_once('}').unwrap();
        let filling = match (source.constant(name), &inner) {
            (Some(value), _) => value.describe(""),
            (None, Some(inner)) if after.is_empty() => format!("[`{inner}`](#{})", inner.to_lowercase()),
            _ => "…".into(),
        };
        message = format!("{before}{filling}{after}");
    }
    let comment = doc_comment(&variant.attrs);
    Some(if comment.is_empty() { message } else { format!("{message}<br>*{comment}*") })
}

pub fn python() -> String {
    let source = read("python/sennit/errors.py");
    let row = |class: &str| {
        let (name, rest) = class.split_once('(').unwrap();
        let (base, body) = rest.split_once(')').unwrap();
        let docstring = body.split(r#"""""#).nth(1).unwrap_or(MISSING).split_whitespace();
        [format!("`{name}`"), format!("`{base}`"), docstring.collect::<Vec<_>>().join(" ")]
    };
    table(["Exception", "Subclass of", "Meaning"], source.split("\nclass ").skip(1).map(row))
}

/// Finds each status that is followed by a code, as in `(StatusCode::GONE, "trimmed")`. The meanings are the page's own.
pub fn http(old: &str) -> String {
    #[derive(Default)]
    struct Codes {
        status: Option<String>,
        found: BTreeMap<String, BTreeSet<u16>>,
    }
    impl Visit<'_> for Codes {
        fn visit_expr(&mut self, expression: &Expr) {
            match (self.status.take(), expression) {
                (Some(status), Expr::Lit(syn::ExprLit { lit: Lit::Str(code), .. })) => {
                    self.found.entry(code.value()).or_default().insert(status_number(&status));
                }
                (_, Expr::Path(it)) if it.path.segments[0].ident == "StatusCode" => {
                    self.status = last_name(expression)
                }
                _ => visit::visit_expr(self, expression),
            }
        }
    }
    let files = files_under("crates/http/src", "rs");
    let mut codes = Codes::default();
    Source::parse(&Vec::from_iter(files.iter().map(String::as_str)))
        .0
        .iter()
        .for_each(|it| codes.visit_item(it));

    let meanings: BTreeMap<_, _> = rows(old).map(|cells| (cells[1].trim_matches('`'), cells[2])).collect();
    let row = |(code, statuses): (String, BTreeSet<u16>)| {
        let statuses = Vec::from_iter(statuses.iter().map(u16::to_string)).join(", ");
        [statuses, format!("`{code}`"), meanings.get(code.as_str()).unwrap_or(&MISSING).to_string()]
    };
    table(["Status", "`error`", "Meaning"], codes.found.into_iter().map(row).collect::<BTreeSet<_>>())
}

fn status_number(constant: &str) -> u16 {
    let is_named = |number: &u16| {
        let reason = http::StatusCode::from_u16(*number).unwrap().canonical_reason();
        reason.is_some_and(|reason| reason.to_uppercase().replace(' ', "_") == constant)
    };
    (200..600).find(is_named).unwrap_or_else(|| panic!("no status is called {constant}"))
}

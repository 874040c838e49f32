//! Doc comments and constants, read from the source so that private ones can be documented too.

use std::time::Duration;

use syn::visit::{self, Visit};
use syn::{Attribute, BinOp, Expr, ExprLit, Item, Lit, Meta};

use crate::terminal::read;

/// The items of some files.
pub struct Source(pub Vec<Item>);

pub enum Value {
    Number(u64),
    Time(Duration),
    Word(String),
    Unset,
}

impl Source {
    pub fn parse(paths: &[&str]) -> Self {
        Self(paths.iter().flat_map(|path| syn::parse_file(&read(path)).unwrap().items).collect())
    }

    pub fn constant(&self, name: &str) -> Option<Value> {
        struct Finder<'a>(&'a str, Option<&'a Expr>);
        impl<'a> Visit<'a> for Finder<'a> {
            fn visit_item_const(&mut self, it: &'a syn::ItemConst) {
                self.1 = self.1.or((it.ident == self.0).then_some(&*it.expr));
            }

            fn visit_impl_item_const(&mut self, it: &'a syn::ImplItemConst) {
                self.1 = self.1.or((it.ident == self.0).then_some(&it.expr));
            }
        }
        let mut finder = Finder(name, None);
        self.0.iter().for_each(|item| finder.visit_item(item));
        self.evaluate(finder.1?)
    }

    /// Understands only what limits and defaults are written with.
    pub fn evaluate(&self, expression: &Expr) -> Option<Value> {
        let number = |expression| match self.evaluate(expression)? {
            Value::Number(number) => Some(number),
            _ => None,
        };
        Some(match expression {
            Expr::Lit(ExprLit { lit: Lit::Int(it), .. }) => Value::Number(it.base10_parse().ok()?),
            Expr::Lit(ExprLit { lit: Lit::Bool(it), .. }) => Value::Word(it.value.to_string()),
            Expr::Binary(it) => Value::Number(match it.op {
                BinOp::Shl(_) => number(&it.left)? << number(&it.right)?,
                BinOp::Mul(_) => number(&it.left)? * number(&it.right)?,
                _ => return None,
            }),
            Expr::Path(_) => match last_name(expression)?.as_str() {
                "None" => Value::Unset,
                variant if variant.contains(char::is_lowercase) => Value::Word(variant.into()),
                name => self.constant(name)?,
            },
            Expr::Call(call) => match last_name(&call.func)?.as_str() {
                "Some" => self.evaluate(call.args.first()?)?,
                "from_millis" => Value::Time(Duration::from_millis(number(call.args.first()?)?)),
                "from_secs" => Value::Time(Duration::from_secs(number(call.args.first()?)?)),
                _ => return None,
            },
            _ => return None,
        })
    }

    /// Every string literal outside attributes and macros.
    pub fn strings(&self) -> Vec<String> {
        struct Collector(Vec<String>);
        impl Visit<'_> for Collector {
            fn visit_attribute(&mut self, _: &Attribute) {}

            fn visit_lit_str(&mut self, it: &syn::LitStr) {
                self.0.push(it.value());
            }
        }
        let mut collector = Collector(Vec::new());
        self.0.iter().for_each(|item| visit::visit_item(&mut collector, item));
        collector.0
    }
}

impl Value {
    /// The name says whether a number is of bytes or of milliseconds.
    pub fn describe(&self, name: &str) -> String {
        let name = name.to_lowercase();
        match self {
            Self::Number(ms) if name.ends_with("_ms") => Self::Time(Duration::from_millis(*ms)).describe(""),
            Self::Number(bytes) if name.contains("bytes") => {
                let units = [("GiB", 1 << 30), ("MiB", 1 << 20), ("KiB", 1 << 10), ("bytes", 1)];
                let (unit, size) = units.into_iter().find(|(_, size)| bytes % size == 0).unwrap();
                format!("{} {unit}", bytes / size)
            }
            Self::Number(number) => {
                let digits = number.to_string().into_bytes();
                digits.rchunks(3).rev().map(String::from_utf8_lossy).collect::<Vec<_>>().join(",")
            }
            Self::Time(time) => match time.as_millis() {
                ms if ms % 60_000 == 0 => format!("{} min", ms / 60_000),
                ms if ms % 1000 == 0 => format!("{} s", ms / 1000),
                ms => format!("{ms} ms"),
            },
            Self::Word(word) => format!("`{word}`"),
            Self::Unset => "none".into(),
        }
    }
}

pub fn last_name(expression: &Expr) -> Option<String> {
    let Expr::Path(it) = expression else { return None };
    Some(it.path.segments.last()?.ident.to_string())
}

/// A doc comment on one line, without rustdoc's links.
pub fn doc_comment(attributes: &[Attribute]) -> String {
    let lines = attributes.iter().filter_map(|attribute| match &attribute.meta {
        Meta::NameValue(syn::MetaNameValue {
            path,
            value: Expr::Lit(ExprLit { lit: Lit::Str(line), .. }),
            ..
        }) if path.is_ident("doc") => Some(line.value()),
        _ => None,
    });
    let mut text = lines.collect::<String>().trim().to_owned();
    while let Some((before, rest)) = text.split_once("](") {
        text = format!("{before}]{}", rest.split_once(')').unwrap().1);
    }
    // Brackets inside backticks name a table of a TOML file, and stay.
    let outside_code = |(place, part): (usize, &str)| {
        if place % 2 == 0 { part.replace(['[', ']'], "") } else { part.replace("Self::", "") }
    };
    text.split('`').enumerate().map(outside_code).collect::<Vec<_>>().join("`")
}

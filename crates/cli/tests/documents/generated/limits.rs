//! Limits: each row links to a constant, and takes its value from there.

use super::source::Source;
use super::{rows, table};

pub fn refresh(old: &str) -> String {
    let refresh = |cells: Vec<&str>| {
        let [what, _, beyond, link] = cells[..] else { panic!("{cells:?} should have four cells") };
        let (name, path) = link.trim_matches(['[', '`', ')']).split_once("`](../../").unwrap();
        let value = Source::parse(&[path]).constant(name).unwrap_or_else(|| panic!("{path} has no {name}"));
        [what.into(), value.describe(name), beyond.into(), link.into()]
    };
    table(["What", "Limit", "Beyond it", "In the code"], rows(old).map(refresh))
}

//! The documents list exactly the messages that the code has, and the invariants that it asserts.

use std::collections::{BTreeMap, BTreeSet};

use syn::{Item, ItemEnum};

use crate::terminal::{files_under, read};

const PAGE: &str = "docs/PROTOCOL.md";
const MESSAGES: &str = "docs/reference/messages.md";

#[test]
fn every_message_is_specified() {
    let mut enums: Vec<_> =
        files_under("crates/protocol/src/messages", "rs").iter().flat_map(|file| enums_in(file)).collect();
    enums.retain(is_encoded);
    let others = ["crates/wire/src/request.rs", "crates/protocol/src/state/lane.rs"].map(enums_in).concat();
    enums.extend(
        others.into_iter().filter(|it| ["Request", "Response", "Change"].iter().any(|name| it.ident == name)),
    );
    let variants = |it: &ItemEnum| it.variants.iter().map(|variant| variant.ident.to_string()).collect();
    let in_code: BTreeMap<_, BTreeSet<_>> =
        enums.iter().map(|it| (it.ident.to_string(), variants(it))).collect();

    let on_page = message_tables(&read(MESSAGES));
    for name in in_code.keys().chain(on_page.keys()) {
        assert_eq!(on_page.get(name), in_code.get(name), "{MESSAGES} (left) and the code differ on `{name}`");
    }
}

#[test]
fn every_invariant_is_stated_and_asserted() {
    let page = read(PAGE);
    let rows = page.lines().filter_map(|line| line.strip_prefix("| ")?.split_once(" | "));
    let rows: Vec<_> = rows.filter(|(first, _)| is_number(first)).collect();
    let stated: BTreeMap<_, _> = rows.iter().copied().collect();
    assert_eq!(stated.len(), rows.len(), "{PAGE} uses a number twice");

    let is_production = |file: &String| file.contains("/src/") && !file.contains("/tests");
    let production = text_of(files_under("crates", "rs").into_iter().filter(is_production));
    let simulator = text_of(files_under("testing/sim", "rs"));
    let asserted = numbers_in_messages(&production);
    for number in asserted.union(&numbers_in_messages(&simulator)) {
        assert!(stated.contains_key(number), "the code checks {number}, which {PAGE} does not state");
    }
    for (number, text) in stated {
        assert_eq!(
            asserted.contains(number),
            !text.starts_with('†'),
            "{number} is either asserted or marked †"
        );
        let mut words = production.split(|it: char| !it.is_alphanumeric()).chain(simulator.split(['"', ':']));
        assert!(words.any(|word| word == number), "no code cites {number}");
    }
}

fn enums_in(file: &str) -> Vec<ItemEnum> {
    let items = syn::parse_file(&read(file)).unwrap().items.into_iter();
    items.filter_map(|item| if let Item::Enum(it) = item { Some(it) } else { None }).collect()
}

fn is_encoded(it: &ItemEnum) -> bool {
    it.attrs
        .iter()
        .filter_map(|it| it.meta.require_list().ok())
        .any(|it| it.tokens.to_string().contains("Wire"))
}

/// A table of messages has an enum's name at the top of its first column, and the variants below that.
fn message_tables(page: &str) -> BTreeMap<String, BTreeSet<String>> {
    let table = |paragraph: &str| {
        let mut cells = paragraph.lines().filter_map(|line| line.strip_prefix("| ")?.split(" |").next());
        let name = cells.next()?.strip_prefix('`')?.strip_suffix('`')?;
        Some((
            name.into(),
            cells.flat_map(|cell| cell.split('`').skip(1).step_by(2)).map(String::from).collect(),
        ))
    };
    page.split("\n\n").filter_map(table).collect()
}

fn text_of(files: impl IntoIterator<Item = String>) -> String {
    files.into_iter().map(|file| read(&file)).collect()
}

/// An assertion's message begins with its invariant's number and a colon.
fn numbers_in_messages(code: &str) -> BTreeSet<&str> {
    code.split('"').filter_map(|text| Some(text.split_once(": ")?.0)).filter(|it| is_number(it)).collect()
}

fn is_number(word: &str) -> bool {
    word.strip_prefix(|it: char| it.is_ascii_uppercase()).is_some_and(|digits| digits.parse::<u8>().is_ok())
}

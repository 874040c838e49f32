//! Writing a node's config without losing what its user has edited: a three-way merge, against a
//! copy of what was generated last time.

use std::path::Path;
use std::{fs, io};

use toml_edit::{DocumentMut, Item, Table, TableLike};

use super::error::{At, ClusterError};
use super::replace_file;

/// Changes only the settings whose generated values have changed, and keeps comments.
pub(super) fn update(path: &Path, generated: &str) -> Result<(), ClusterError> {
    let base_path = path.with_file_name(".generated.toml");
    let base = if path.exists() { read(&base_path)? } else { DocumentMut::new() };
    let (mut config, new) = (read(path)?, generated.parse::<DocumentMut>().expect("a table prints as TOML"));
    merge(config.as_table_mut(), base.as_table(), new.as_table());
    replace_file(path, &config.to_string())?;
    replace_file(&base_path, generated)
}

fn read(path: &Path) -> Result<DocumentMut, ClusterError> {
    let text = if path.exists() { fs::read_to_string(path).at(path)? } else { String::new() };
    text.parse::<DocumentMut>().map_err(io::Error::other).at(path)
}

fn merge(config: &mut dyn TableLike, base: &dyn TableLike, new: &dyn TableLike) {
    let text = |item: Option<&Item>| Some(item?.as_value()?.clone().decorated("", "").to_string());
    let empty = Table::new();
    for (key, item) in new.iter().chain(base.iter().filter(|(key, _)| !new.contains_key(key))) {
        let (old, wanted) = (base.get(key), new.get(key));
        if item.is_table_like() {
            let [old, wanted] = [old, wanted].map(|it| it.and_then(Item::as_table_like).unwrap_or(&empty));
            if let Some(table) = config.entry(key).or_insert(toml_edit::table()).as_table_like_mut() {
                merge(table, old, wanted);
            }
        } else if wanted.is_some() && text(old) != text(wanted) {
            config.insert(key, item.clone());
        } else if wanted.is_none() && text(old) == text(config.get(key)) {
            config.remove(key);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn edits_and_comments_outlive_a_change_of_what_is_generated() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("node.toml");
        update(&path, "name = 'a'\n[dial]\nb = 1\n[storage]\nflag = 1\nedited = 1\n").unwrap();
        let edited = fs::read_to_string(&path).unwrap().replace("edited = 1", "edited = 7");
        fs::write(&path, format!("# mine\nthreads = 2\n{edited}")).unwrap();
        update(&path, "name = 'a'\n[dial]\nb = 2\n[storage]\nedited = 1\n").unwrap();

        let merged = fs::read_to_string(&path).unwrap();
        let expected = "threads = 2\nname = 'a'\n[dial]\nb = 2\n[storage]\nedited = 7\n";
        assert_eq!(merged.parse::<toml::Table>(), expected.parse());
        assert!(merged.starts_with("# mine"));
    }
}

//! The structure of an encoding, as text, so that a test can tell when a released format changes.
//!
//! Samples cannot show that, since none has every variant and every field.

use std::any::type_name;

/// One line for each part, indented by depth. What follows a `#` is a name, which no byte depends on.
#[derive(Debug)]
pub struct Schema {
    version: u32,
    text: String,
    depth: usize,
}

impl Schema {
    /// The kind of the line above each field that was added after the base version.
    pub const LATER_FIELD: &str = "later field";

    /// The kind of an enum whose variants are numbered by their order.
    pub const UNTAGGED_ENUM: &str = "untagged enum";

    /// What `describe` lists, less all that came after `version`.
    pub fn text_at(version: u32, describe: impl FnOnce(&mut Self)) -> String {
        let mut schema = Self { version, text: String::new(), depth: 0 };
        describe(&mut schema);
        schema.text
    }

    pub fn field_since(&mut self, since: u32, parts: impl FnOnce(&mut Self)) {
        if self.version >= since {
            self.group(Self::LATER_FIELD, "", parts);
        }
    }

    pub fn variant_since(&mut self, since: u32, parts: impl FnOnce(&mut Self)) {
        if self.version >= since {
            parts(self);
        }
    }

    /// Adds a part that is made of whatever `parts` adds.
    pub fn group(&mut self, kind: &str, name: &str, parts: impl FnOnce(&mut Self)) {
        let comment = if name.is_empty() { "" } else { " # " };
        self.text += &format!("{:indent$}{kind}{comment}{name}\n", "", indent = self.depth);
        self.depth += 1;
        parts(self);
        self.depth -= 1;
    }

    /// Adds a part whose encoding is written by hand. It goes by its type's name.
    pub fn leaf<T>(&mut self) {
        let path = type_name::<T>().split('<').next().unwrap_or_default();
        self.group(path.rsplit("::").next().unwrap_or_default(), "", |_| {});
    }
}

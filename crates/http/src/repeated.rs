//! Query parameters that may be given several times, which a derived parser would refuse.

use std::fmt;

use serde::{Deserialize, Deserializer, de};

use crate::problem::Problem;

/// As a `#[serde(flatten)]` field, it takes every parameter that its struct does not name.
pub struct Repeated(Vec<(String, String)>);

impl Repeated {
    /// The values of each of these names, in order. Any other name is refused. `others` are those of the struct.
    pub fn sort<const N: usize>(self, names: [&str; N], others: &str) -> Result<[Vec<String>; N], Problem> {
        let mut values = names.map(|_| Vec::new());
        for (name, value) in self.0 {
            let place = names.iter().position(|known| *known == name).ok_or_else(|| {
                let names = names.join(", ");
                Problem::bad_request(format!("unknown field `{name}`, expected one of {others}, {names}"))
            })?;
            values[place].push(value);
        }
        Ok(values)
    }
}

/// For a field beside a flattened one, which is given only text.
pub fn parse_flag(name: &str, value: Option<String>) -> Result<bool, Problem> {
    let parse =
        |text: String| text.parse().map_err(|_| Problem::bad_request(format!("{name} is true or false")));
    value.map_or(Ok(false), parse)
}

impl<'de> Deserialize<'de> for Repeated {
    fn deserialize<D: Deserializer<'de>>(parameters: D) -> Result<Self, D::Error> {
        parameters.deserialize_map(Self(Vec::new()))
    }
}

impl<'de> de::Visitor<'de> for Repeated {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("query parameters")
    }

    fn visit_map<M: de::MapAccess<'de>>(mut self, mut map: M) -> Result<Self, M::Error> {
        while let Some(parameter) = map.next_entry()? {
            self.0.push(parameter);
        }
        Ok(self)
    }
}

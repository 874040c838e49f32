//! Query parameters that may be given several times, which a derived parser would refuse.

use std::fmt;
use std::str::FromStr;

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
pub fn parse_value<T: FromStr<Err: fmt::Display>>(
    name: &str,
    text: &Option<String>,
) -> Result<Option<T>, Problem> {
    text.as_deref()
        .map(str::parse)
        .transpose()
        .map_err(|error| Problem::bad_request(format!("{name}: {error}")))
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

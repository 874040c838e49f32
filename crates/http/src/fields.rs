//! A request's header fields.
//!
//! Any client or proxy may join the lines of one field with commas (RFC 9110, section 5.3), and JavaScript's `fetch`
//! always does. So the node joins them too, before anything reads them, and no meaning can rest on how they were split.

use axum::http::{HeaderMap, HeaderName, HeaderValue};
use sennit::{AppendKey, BatchKey, Metadata};

use crate::problem::Problem;

const MAX_KEY_BYTES: usize = 1024;

pub fn join_repeated(fields: &mut HeaderMap) {
    let is_repeated = |name: &&HeaderName| fields.get_all(*name).iter().nth(1).is_some();
    let repeated: Vec<_> = fields.keys().filter(is_repeated).cloned().collect();
    for name in repeated {
        let lines: Vec<_> = fields.get_all(&name).iter().map(HeaderValue::as_bytes).collect();
        let joined = HeaderValue::from_bytes(&lines.join(&b", "[..]));
        fields.insert(name, joined.expect("values that are joined by commas make a value"));
    }
}

/// HTTP folds the case of its own fields' names, so an entry's headers are values: `NAME=VALUE`. They are the items
/// of the list in `Sennit-Header`, and then the `header` parameters, which can hold any text.
pub fn parse_metadata(
    key: Option<String>,
    parameters: &[String],
    fields: &HeaderMap,
) -> Result<Metadata, Problem> {
    let list = fields.get("sennit-header").map_or(&[][..], HeaderValue::as_bytes);
    let list = str::from_utf8(list).map_err(|_| Problem::bad_request("a Sennit-Header must be UTF-8"))?;
    let mut headers = Vec::new();
    for item in list.split(',').map(str::trim_ascii).filter(|item| !item.is_empty()) {
        // An open quote shows that the caller meant the comma as part of the value.
        let is_whole = item.matches('"').count() % 2 == 0;
        let (name, value) = item.split_once('=').filter(|_| is_whole).ok_or_else(|| {
            Problem::bad_request(
                "Sennit-Header is a list of NAME=VALUE, separated by commas; \
                 send a value that has a comma or a lone quote as the parameter header=NAME=VALUE",
            )
        })?;
        headers.push((name.into(), value.into()));
    }
    for parameter in parameters {
        let header = parameter.split_once('=').map(|(name, value)| (name.into(), value.into()));
        headers.push(header.ok_or_else(|| Problem::bad_request("give a header as header=NAME=VALUE"))?);
    }
    Ok(Metadata { key: key.map(String::into_bytes), headers })
}

/// `KEY+17` is the key with that number among those that derive from `KEY`.
pub fn parse_key(field: &HeaderValue) -> Result<BatchKey, Problem> {
    let text = field.to_str().ok().filter(|text| unquote(text).len() <= MAX_KEY_BYTES);
    let text =
        text.ok_or_else(|| Problem::bad_request("an Idempotency-Key is 1 to 1024 ASCII characters"))?;
    // An undated key's name may have commas, so two keys would otherwise pass for a third.
    if text.split(',').skip(1).any(|item| parse_one_key(item.trim()).is_ok()) {
        return Err(Problem::bad_request("a request may have only one Idempotency-Key"));
    }
    parse_one_key(text)
}

fn parse_one_key(text: &str) -> Result<BatchKey, Problem> {
    let text = unquote(text);
    let Some((base, number)) = text.split_once('+').filter(|_| text.starts_with("k1-")) else {
        return Ok(BatchKey::Checked(AppendKey::from_text(text)?));
    };
    let number =
        number.parse().map_err(|_| Problem::bad_request("in KEY+N, N is a whole number below 2^64"))?;
    Ok(BatchKey::Unique(AppendKey::from_text(base)?.derive(number)))
}

/// The standard puts a key in quotes. Any other quote is part of the key.
fn unquote(text: &str) -> &str {
    text.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')).unwrap_or(text)
}

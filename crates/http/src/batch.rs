//! `POST /v1/append/batch`: many entries in one request, as JSON.

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::Query;
use axum::http::{HeaderMap, StatusCode, Uri};
use sennit::json::EntryInput;
use sennit::{Stamp, text};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::append::{follow_region, read_up_to, reserve};
use crate::caller::HttpCaller;
use crate::fields::parse_key;
use crate::problem::Problem;

const MAX_BODY_BYTES: u64 = 16 << 20;
const MAX_ENTRIES: usize = 50_000;

/// The memory that an entry takes beyond its bytes, and the least JSON that it can have.
const ENTRY_OVERHEAD_BYTES: u64 = 256;
const MIN_ENTRY_BYTES: u64 = r#"{"data":""}"#.len() as u64;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BatchQuery {
    shards: Option<String>,
    topic: Option<String>,
    context: Option<String>,
}

#[derive(Serialize)]
pub struct Appended {
    stamps: Vec<StampText>,
    context: String,
}

struct StampText(Stamp);

impl Serialize for StampText {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

pub async fn append(
    caller: Result<HttpCaller, Problem>,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Appended>, Problem> {
    let key = headers.get("idempotency-key");
    let attempt = async {
        let (caller, key) = (caller?, key.map(parse_key).transpose()?);
        let Query(BatchQuery { shards, topic, context }) = Query::try_from_uri(&uri)?;
        if headers.contains_key("sennit-header") {
            return Err(Problem::bad_request("in a batch, each entry has its own `headers`"));
        }
        let session = caller.session(context.as_deref()).await?;
        let shards = caller.shards(shards, topic, &caller.authorization().grants.append).await?;
        let bytes = body.size_hint().upper().unwrap_or(MAX_BODY_BYTES).min(MAX_BODY_BYTES);
        // The parsed entries are held first with the body, and then with their encoding.
        let overhead = (bytes / MIN_ENTRY_BYTES).min(MAX_ENTRIES as u64) * ENTRY_OVERHEAD_BYTES;
        let _permit = reserve(&caller, 2 * bytes + overhead).await?;
        let entries =
            parse(&read_up_to(&caller, body, MAX_BODY_BYTES as usize).await?.ok_or_else(too_large)?)?;
        follow_region(&session, context.as_deref()).await?;
        let (session, _departure) = caller.attend(session);
        let appended = session.append_batch(key.as_ref(), shards, &entries).await;
        let stamps = appended.map_err(|error| Problem::of_batch(error, key.is_some()))?;
        let stamps = stamps.into_iter().map(StampText).collect();
        Ok(Json(Appended { stamps, context: session.context().to_string() }))
    };
    attempt.await.map_err(|problem: Problem| problem.of_append(key.is_some()))
}

fn too_large() -> Problem {
    let message =
        format!("a batch may have {MAX_ENTRIES} entries and {} MiB; split it", MAX_BODY_BYTES >> 20);
    Problem::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", message)
}

/// An array of entries, or one after another as `sennit read --json` prints them.
fn parse(body: &[u8]) -> Result<Vec<EntryInput>, Problem> {
    text::refuse_utf16(body).map_err(Problem::bad_request)?;
    let body = text::without_mark(body);
    let (mut json, mut entries) = (serde_json::Deserializer::from_slice(body), Vec::new());
    let parsed = if body.trim_ascii_start().starts_with(b"[") {
        json.deserialize_seq(Array(&mut entries)).and_then(|()| json.end())
    } else {
        json.into_iter().take(MAX_ENTRIES + 1).try_for_each(|entry| entry.map(|entry| entries.push(entry)))
    };
    match parsed {
        _ if entries.len() > MAX_ENTRIES => Err(too_large()),
        Err(error) => Err(Problem::bad_request(format!("entry {}: {error}", entries.len() + 1))),
        Ok(()) => Ok(entries),
    }
}

/// Takes an array's entries, and stops once it has too many.
struct Array<'a>(&'a mut Vec<EntryInput>);

impl<'de> Visitor<'de> for Array<'_> {
    type Value = ();

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("an array of entries")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut array: A) -> Result<(), A::Error> {
        while self.0.len() <= MAX_ENTRIES {
            let Some(entry) = array.next_element()? else { return Ok(()) };
            self.0.push(entry);
        }
        Err(A::Error::custom("too many entries"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refusal(body: &str) -> String {
        serde_json::to_string(&parse(body.as_bytes()).map(drop).unwrap_err()).unwrap()
    }

    /// BUG-3134.
    #[test]
    fn a_refusal_does_not_quote_a_whole_body() {
        let refusal = refusal(&format!(r#"["{}"]"#, "é".repeat(1 << 20)));
        assert!(refusal.len() < 5000 && refusal.contains("at line 1 column"));
    }

    /// BUG-3044.
    #[test]
    fn a_header_that_the_raw_ones_lack_is_not_dropped() {
        let entry =
            |raw| format!(r#"{{"data": "", "headers": {{"tenant": "acme"}}, "raw_headers": [{raw}]}}"#);
        assert!(parse(entry(r#"{"name": "tenant", "value": "acme"}"#).as_bytes()).is_ok());
        assert!(refusal(&entry(r#"{"name": "retried"}"#)).contains("must list every header"));
    }
}

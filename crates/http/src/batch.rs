//! `POST /v1/append/batch`: many entries in one request, as JSON or in [the binary form](crate::binary).

use std::collections::BTreeMap;

use axum::body::{Body, HttpBody};
use axum::extract::Query;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use sennit::json::{EntryInput, TermsInput};
use sennit::{AsEntry, BatchError, BatchKey, Session, ShardSet, Stamp, text};
use sennit_gateway::Permit;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

use crate::append::{follow_region, read_up_to, reserve};
use crate::binary::{self, BinaryEntry};
use crate::caller::{HttpCaller, TEXT_EXPANSION};
use crate::fields::parse_key;
use crate::problem::Problem;
use crate::repeated::Repeated;
use crate::terms::Target;

const MAX_BODY_BYTES: u64 = 16 << 20;
const MAX_ENTRIES: usize = 50_000;

/// The memory that an entry takes beyond its bytes, and the least JSON that it can have.
const ENTRY_OVERHEAD_BYTES: u64 = 256;
const MIN_ENTRY_BYTES: u64 = r#"{"data":""}"#.len() as u64;

/// Each takes the path of an atomic append.
const MAX_ENTRIES_WITH_TERMS: usize = 2000;

/// The memory that such an entry takes, that each of its keys and tags adds, and that all of a batch's may take.
const TERMS_BYTES: usize = 1 << 10;
const NAME_BYTES: usize = 256;
const MAX_TERMS_BYTES: usize = 128 << 20;

#[derive(Deserialize)]
struct BatchQuery {
    shards: Option<String>,
    topic: Option<String>,
    #[serde(flatten)]
    repeated: Repeated,
}

/// Neither a stamp nor a context has anything that JSON would escape.
fn answer(stamps: &[Stamp], context: &str) -> Response {
    let mut json = Vec::with_capacity(stamps.len() * 24 + context.len() + 32);
    json.extend(br#"{"stamps":["#);
    for (index, stamp) in stamps.iter().enumerate() {
        json.extend_from_slice(if index == 0 { b"\"" } else { b",\"" });
        binary::put_stamp(&mut json, *stamp);
        json.push(b'"');
    }
    json.extend(format!(r#"],"context":"{context}"}}"#).bytes());
    ([(CONTENT_TYPE, "application/json")], json).into_response()
}

pub async fn append(
    caller: Result<HttpCaller, Problem>,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Problem> {
    let key = headers.get("idempotency-key");
    let attempt = async {
        let (caller, key) = (caller?, key.map(parse_key).transpose()?);
        let Query(BatchQuery { shards, topic, repeated }) = Query::try_from_uri(&uri)?;
        let [contexts] = repeated.sort(["context"], "shards, topic")?;
        if headers.contains_key("sennit-header") {
            return Err(Problem::bad_request("in a batch, each entry has its own `headers`"));
        }
        let session = caller.session_to_append(&contexts).await?;
        let shards = caller.shards(shards, topic, &caller.authorization().grants.append).await?;
        let bytes = body.size_hint().upper().unwrap_or(MAX_BODY_BYTES).min(MAX_BODY_BYTES);
        let is_binary = binary::is_named_by(&headers, CONTENT_TYPE);
        // Only the Go and Java clients, whose counters never repeat, are spared a numbered key's binding.
        let key = key.map(|key| match key {
            BatchKey::Unique(key) if !is_binary => BatchKey::Checked(key),
            key => key,
        });
        let least_bytes = if is_binary { binary::PREFIX_BYTES as u64 } else { MIN_ENTRY_BYTES };
        // The parsed entries are held first with the body, and then with their encoding. Binary ones keep the body too.
        let overhead = (bytes / least_bytes).min(MAX_ENTRIES as u64) * ENTRY_OVERHEAD_BYTES;
        let _permit = reserve(&caller, (2 + u64::from(is_binary)) * bytes + overhead).await?;
        let body = read_up_to(&caller, body, MAX_BODY_BYTES as usize).await?.ok_or_else(too_large)?;
        let batch = Batch { caller: &caller, session, contexts: &contexts, key, shards };
        if is_binary {
            let (entries, terms) = parse_binary(&body)?;
            return batch.append(&entries, terms).await;
        }
        let mut entries = parse(&body)?;
        drop(body);
        let terms = entries.iter_mut().enumerate().filter_map(|(index, it)| Some((index, it.take_terms()?)));
        let terms = terms.collect();
        batch.append(&entries, terms).await
    };
    attempt.await.map_err(|problem: Problem| problem.of_append(key.is_some()))
}

/// All of a request but its entries.
struct Batch<'a> {
    caller: &'a HttpCaller,
    session: Session,
    contexts: &'a [String],
    key: Option<BatchKey>,
    shards: Vec<ShardSet>,
}

/// For each entry that has any, with its index.
type AllTerms = Vec<(usize, Box<TermsInput>)>;

impl Batch<'_> {
    async fn append(self, entries: &[impl AsEntry], terms: AllTerms) -> Result<Response, Problem> {
        let Self { caller, session, contexts, key, shards } = self;
        let _permit = reserve_terms(caller, &terms, shards.len())?;
        let (mut target, mut own_terms) = (Target::new(caller, shards), BTreeMap::new());
        for (index, input) in terms {
            let resolved = target.resolve(entries[index].routing_key(), *input).await;
            own_terms.insert(index, resolved.map_err(|problem| problem.of_entry(index))?);
        }
        follow_region(&session, contexts).await?;
        let (session, _departure) = caller.attend(session);
        let outcomes = session.append_each(key, target.sets, entries, own_terms).await;
        let outcomes = outcomes.map_err(|unsent| Problem::of_unsent(unsent, entries.len(), key.is_some()))?;
        let context = session.context().to_string();
        match BatchError::check(&outcomes) {
            Ok(stamps) => Ok(answer(&stamps, &context)),
            Err(worst) => Err(Problem::of_batch(worst, &outcomes, context, key.is_some())),
        }
    }
}

/// Takes room for what keys, tags and bookmarks expand to. It does not wait, since the request already holds some.
fn reserve_terms(caller: &HttpCaller, terms: &AllTerms, sets: usize) -> Result<Option<Permit>, Problem> {
    let expand = |(_, it): &(usize, Box<TermsInput>)| {
        let names = (1 + it.keys.len()) * sets + it.tags.len() + it.guards.len();
        TERMS_BYTES + names * NAME_BYTES + it.unless_changed.as_ref().map_or(0, String::len) * TEXT_EXPANSION
    };
    match terms.iter().map(expand).sum() {
        0 => Ok(None),
        ..=MAX_TERMS_BYTES if terms.len() > MAX_ENTRIES_WITH_TERMS => Err(too_many_terms()),
        bytes @ ..=MAX_TERMS_BYTES => {
            caller.state.bodies.try_acquire(&caller.holder, bytes).map(Some).ok_or_else(Problem::crowded)
        }
        _ => Err(too_many_terms()),
    }
}

fn too_many_terms() -> Problem {
    let message = format!(
        "a batch may have {MAX_ENTRIES_WITH_TERMS} entries with several keys or with conditions, and fewer if those are long; split it"
    );
    Problem::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", message)
}

fn too_large() -> Problem {
    let message =
        format!("a batch may have {MAX_ENTRIES} entries and {} MiB; split it", MAX_BODY_BYTES >> 20);
    Problem::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", message)
}

fn parse_binary(mut body: &[u8]) -> Result<(Vec<BinaryEntry<'_>>, AllTerms), Problem> {
    let (mut entries, mut all_terms) = (Vec::new(), Vec::new());
    while !body.is_empty() {
        if entries.len() == MAX_ENTRIES {
            return Err(too_large());
        }
        let (entry, terms) = binary::take_entry(&mut body)
            .map_err(|mistake| Problem::bad_request(mistake).of_entry(entries.len()))?;
        all_terms.extend(terms.map(|terms| (entries.len(), terms)));
        entries.push(entry);
    }
    Ok((entries, all_terms))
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
        Err(error) => Err(Problem::bad_request(error).of_entry(entries.len())),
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

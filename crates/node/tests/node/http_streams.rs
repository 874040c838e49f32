//! Reads and follows over HTTP in the binary form, and followers by the hundred.

use std::collections::BTreeMap;

use futures::future::join_all;
use reqwest::{Method, RequestBuilder, Response};
use serde_json::Value;

use crate::fairness::metric;
use crate::fixture::{eventually, patiently};
use crate::http::{Port, answer, success, text};
use crate::http_keys::{BINARY, batch, fields, ledger};

const DATA: u8 = 1;
const CONTEXT: u8 = 32;
const AT_END: u8 = 33;
const BOOKMARK: u8 = 34;
const PROBLEM: u8 = 35;
const BATCH: u8 = 36;

type Fields = BTreeMap<u8, Vec<u8>>;

#[derive(Debug, Default)]
struct Page {
    entries: Vec<Fields>,
    /// Those after the entries.
    rest: Fields,
}

impl Page {
    fn text(&self, kind: u8) -> &str {
        str::from_utf8(&self.rest[&kind]).unwrap()
    }
}

struct Pages(Response, Vec<u8>);

impl Pages {
    async fn of(request: RequestBuilder) -> Self {
        Self(request.header("accept", BINARY).send().await.unwrap().error_for_status().unwrap(), Vec::new())
    }

    async fn next(&mut self) -> Option<Page> {
        let (mut page, mut at) = (Page::default(), 0);
        loop {
            while let Some((&[kind, length @ ..], rest)) = self.1[at..].split_first_chunk::<5>()
                && let Some(bytes) = rest.get(..u32::from_be_bytes(length) as usize)
            {
                page.rest.insert(kind, bytes.into());
                at += 5 + bytes.len();
                if kind == DATA {
                    page.entries.push(std::mem::take(&mut page.rest));
                } else if [BOOKMARK, PROBLEM, BATCH].contains(&kind) {
                    self.1.drain(..at);
                    return Some(page);
                }
            }
            self.1.extend(patiently(self.0.chunk()).await.unwrap()?);
        }
    }

    /// Reads on until it has had so many entries, and returns the numbers that they begin with.
    async fn numbers(&mut self, count: usize) -> Vec<u32> {
        let mut numbers = Vec::new();
        while numbers.len() < count {
            let entries = self.next().await.unwrap().entries;
            numbers.extend(entries.iter().map(|it| u32::from_be_bytes(*it[&DATA].first_chunk().unwrap())));
        }
        numbers
    }
}

/// All have one key.
async fn append_numbers(port: &Port, numbers: std::ops::Range<u32>, bytes: usize) {
    let entry =
        |number: u32| fields(&[(3, b"ann"), (DATA, &[&number.to_be_bytes()[..], &vec![0; bytes]].concat())]);
    success(batch(port, Vec::from_iter(numbers.flat_map(entry))).header("content-type", BINARY)).await;
}

#[tokio::test]
async fn a_binary_read_has_what_json_has_and_resumes_after_any_page() {
    let (_fixture, port) = ledger(1).await;
    success(port.append("topic=ledger&key=alice&key=account-17&header=trace=4bf9", "pay")).await;
    append_numbers(&port, 0..5, 0).await;
    let json = success(port.get("/v1/read?topic=ledger")).await;
    let (mut bookmark, mut entries) = (String::new(), Vec::new());
    loop {
        let mut pages = Pages::of(port.get(&format!("/v1/read?topic=ledger&limit=2{bookmark}"))).await;
        assert!(pages.next().await.unwrap().entries.is_empty());
        let page = pages.next().await.unwrap();
        assert!(page.entries.len() <= 2 && page.rest.contains_key(&CONTEXT));
        bookmark = format!("&bookmark={}", page.text(BOOKMARK));
        entries.extend(page.entries);
        if page.rest.contains_key(&AT_END) {
            assert!(pages.next().await.is_none());
            break;
        }
    }
    let stamps = json["entries"].as_array().unwrap().iter().map(|it| text(&it["stamp"]).as_bytes());
    assert!(entries.iter().map(|it| &it[&16]).eq(stamps));
    let texts = [1, 3, 4, 5, 18, 19].map(|kind| str::from_utf8(&entries[0][&kind]).unwrap());
    assert_eq!(texts, ["pay", "alice", "trace", "4bf9", "east", "ledger/4,ledger/9"]);

    let (status, problem) =
        answer(port.get(&format!("/v1/read?shards=0{bookmark}")).header("accept", BINARY)).await;
    assert_eq!((status, text(&problem["error"])), (400, "bad_bookmark"));

    let joined = success(port.request(Method::POST, "/v1/groups/pay/members?topic=ledger")).await;
    let member = format!("/v1/groups/pay/members/{}", text(&joined["member"]));
    let read =
        async || Pages::of(port.request(Method::POST, &format!("{member}/read?limit=1"))).await.next().await;
    eventually(async || !read().await.unwrap().entries.is_empty()).await;
    let page = read().await.unwrap();
    assert_eq!(page.entries[0][&16], entries[0][&16]);
    let commit = format!("{member}/commit?batch={}&topic=audit&key=a&key=b", page.text(BATCH));
    let result = success(port.request(Method::POST, &commit).body("done")).await;
    assert_eq!(
        success(port.get("/v1/read?topic=audit&key=b&last=1")).await["entries"][0]["stamp"],
        result["stamp"]
    );
}

#[tokio::test]
async fn a_quiet_follower_hears_of_its_end_and_of_its_node_and_then_of_a_deletion() {
    let (_fixture, port) = ledger(1).await;
    let mut pages = Pages::of(port.get("/v1/follow?topic=ledger&key=ann&only=true&caught_up=true")).await;
    let [start, end] = [pages.next().await.unwrap(), pages.next().await.unwrap()];
    assert_eq!([&start, &end].map(|it| it.rest.contains_key(&AT_END)), [false, true]);
    assert_eq!(pages.next().await.unwrap().text(BOOKMARK), end.text(BOOKMARK));
    append_numbers(&port, 7..8, 0).await;
    assert_eq!(pages.numbers(1).await, [7]);
    success(port.request(Method::DELETE, "/v1/topics/ledger")).await;
    let problem = loop {
        if let Some(json) = pages.next().await.unwrap().rest.get(&PROBLEM) {
            break serde_json::from_slice::<Value>(json).unwrap();
        }
    };
    assert_eq!(problem["error"], "deleted");
    assert!(pages.next().await.is_none());
}

#[tokio::test]
async fn a_follower_that_takes_nothing_loses_its_buffer_and_later_misses_no_entry() {
    let (fixture, port) = ledger(1).await;
    for first in [0, 1000, 2000] {
        append_numbers(&port, first..first + 1000, 10_000).await;
    }
    let mut pages = Pages::of(port.get("/v1/follow?topic=ledger")).await;
    let mut numbers = pages.numbers(1).await;
    eventually(async || metric(&fixture, "sennit_pool_used", "http_stream_buffers").await == 0).await;
    numbers.extend(pages.numbers(3000 - numbers.len()).await);
    assert!(numbers.into_iter().eq(0..3000));
}

/// BUG-5219.
#[tokio::test]
async fn a_read_whose_caller_stalls_keeps_its_first_end() {
    let (fixture, port) = ledger(1).await;
    for first in [0, 1000, 2000] {
        append_numbers(&port, first..first + 1000, 10_000).await;
    }
    let mut pages = Pages::of(port.get("/v1/read?topic=ledger")).await;
    let mut count = pages.numbers(1).await.len();
    eventually(async || metric(&fixture, "sennit_pool_used", "http_stream_buffers").await == 0).await;
    append_numbers(&port, 3000..3010, 0).await;
    while let Some(page) = pages.next().await {
        assert!(!page.rest.contains_key(&PROBLEM), "{page:?}");
        count += page.entries.len();
    }
    assert_eq!(count, 3000);
}

#[tokio::test]
async fn more_followers_than_buffers_all_catch_up_and_then_keep_up_with_none() {
    let (fixture, port) = ledger(1).await;
    append_numbers(&port, 0..300, 1000).await;
    let follow = async |_| {
        let mut pages = Pages::of(port.get("/v1/follow?topic=ledger&key=ann")).await;
        assert!(pages.numbers(300).await.into_iter().eq(0..300));
        pages
    };
    let mut followers = Vec::new();
    for _ in 0..2 {
        followers.extend(join_all((0..150).map(follow)).await);
    }
    eventually(async || metric(&fixture, "sennit_pool_used", "http_stream_buffers").await == 0).await;
    append_numbers(&port, 300..600, 1000).await;
    for numbers in join_all(followers.iter_mut().map(|pages| pages.numbers(300))).await {
        assert!(numbers.into_iter().eq(300..600));
    }
}

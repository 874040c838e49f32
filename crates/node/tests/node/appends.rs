//! What a caller asks of an append or a read is done or refused, and never dropped in silence.

use reqwest::Method;
use sennit::{AppendError, BadEntry, NewEntry, RichEntry, Run, Start, Until};

use crate::fixture::Fixture;
use crate::http::{Port, answer, success};

/// The message of a request that is refused as a mistake.
async fn complaint(request: reqwest::RequestBuilder) -> String {
    let (status, body) = answer(request).await;
    assert_eq!(status, 400, "{body}");
    body["message"].as_str().unwrap().into()
}

/// BUG-4100.
#[tokio::test]
async fn a_header_with_a_reserved_name_is_refused() {
    let fixture = Fixture::plain(&[("east", 3)]).started();
    let (port, client) = (Port::ready(&fixture, "east-1").await, fixture.client("east", "").await);
    let (notes, session) = (client.create_topic("notes", 1).await.unwrap(), client.session());
    let shard = notes.shard(0).unwrap();

    for name in ["sennit.update", "sennit.commit", "sennit.later"] {
        let refusal = complaint(port.append(&format!("topic=notes&header={name}%3D@ann"), "")).await;
        assert!(refusal.contains("reserved"), "{refusal}");
        let batch = format!(r#"[{{"data": ""}}, {{"data": "", "raw_headers": [{{"name": "{name}"}}]}}]"#);
        let refusal = complaint(port.request(Method::POST, "/v1/append/batch?topic=notes").body(batch)).await;
        assert!(refusal.contains("reserved"), "{refusal}");

        let plain = NewEntry::new("").header(name, "@ann");
        let rich = RichEntry { headers: vec![(name, Some("@ann"))], ..RichEntry::default() };
        let mut run = Run::new(shard);
        let errors = [
            session.append(&notes, plain.clone()).await.unwrap_err(),
            session.append_atomic([&notes], rich.clone()).await.unwrap_err(),
            run.push(&plain).unwrap_err().into(),
            run.push(&rich).unwrap_err().into(),
        ];
        assert_eq!(errors, [AppendError::from(BadEntry::ReservedHeader); 4]);
    }

    success(port.append("topic=notes&header=sennit-update%3D@ann", "")).await;
    let mut reader = session.read([&notes], Start::Beginning, Until::End).await.unwrap();
    assert_eq!(Vec::from_iter(reader.next().await.unwrap().unwrap().headers()), [("sennit-update", "@ann")]);
    assert!(reader.next().await.is_none());
}

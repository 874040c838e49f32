//! BUG-1610: a file as Windows saves it gives the same result as a clean one, or a message that names the cause.

use std::fs;

use crate::rig::Rig;

fn from_notepad(text: &str) -> String {
    format!("\u{feff}{}\r\n", text.replace('\n', "\r\n"))
}

fn from_powershell(text: &str) -> Vec<u8> {
    from_notepad(text).encode_utf16().flat_map(u16::to_le_bytes).collect()
}

async fn entries(rig: &Rig, arguments: &str) -> Vec<String> {
    let entries = rig.shell.run(&format!("read --json {arguments}")).await.json();
    entries.iter().map(|entry| entry["data"].as_str().unwrap().into()).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lines_from_windows_give_the_same_entries_as_clean_ones() {
    let rig = Rig::one_region(|_| {}).await;
    let two_files = from_notepad("one\n \n two\r2 \n") + &from_notepad("three");
    let acks = rig.shell.feed("append --shard 1 --json", two_files.as_bytes()).await.json();
    assert_eq!(entries(&rig, "--shard 1").await, ["one", " two\r2 ", "three"]);
    assert_eq!(Vec::from_iter(acks.iter().map(|ack| ack["line"].clone())), [1, 3, 5]);

    rig.shell.feed("append --shard 2", &from_powershell("one\ntwo")).await.fails(1, "UTF-16");
    rig.shell.feed("append --shard 2 --raw", from_notepad("one\n").as_bytes()).await.succeeds();
    assert_eq!(entries(&rig, "--shard 2").await, ["\u{feff}one\r", "\r"]);

    rig.shell.feed("append --shard 4", b"a,1\r\r\nb,2\r\r\n").await.succeeds();
    assert_eq!(entries(&rig, "--shard 4").await, ["a,1", "b,2"]);

    let largest = "x".repeat(rig.cluster.cluster().max_entry_bytes as usize);
    rig.shell.feed("append --shard 3", from_notepad(&largest).as_bytes()).await.succeeds();
    assert!(entries(&rig, "--shard 3").await == [largest]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cluster_files_bookmarks_and_contexts_from_windows_are_understood() {
    let rig = Rig::one_region(|_| {}).await;
    let arguments = "--shard 1 --cluster cluster --bookmark bookmark --context context";
    fs::copy(rig.cluster.cluster_file(), rig.shell.path("cluster")).unwrap();
    rig.shell.run("append --shard 1 first").await.succeeds();
    assert_eq!(entries(&rig, arguments).await, ["first"]);
    for name in ["cluster", "bookmark", "context"] {
        let clean = fs::read_to_string(rig.shell.path(name)).unwrap();
        rig.shell.run(&format!("append --shard 1 {name}")).await.succeeds();
        fs::write(rig.shell.path(name), from_powershell(&clean)).unwrap();
        rig.shell.run(&format!("read {arguments}")).await.fails(1, "UTF-16");
        fs::write(rig.shell.path(name), from_notepad(&clean)).unwrap();
        assert_eq!(entries(&rig, arguments).await, [name]);
    }
}

//! The files that commands keep: none loses a change, and a context has all that its holder has seen.

use std::fs;

use futures::future::join_all;
use sennit::{Context, Stamp, Start, Until};
use tokio::io::AsyncWriteExt;

use crate::rig::{Rig, Scratch, Shell, until};

fn has_seen(shell: &Shell, file: &str, stamp: &str) -> bool {
    let (context, stamp): (Context, Stamp) =
        (fs::read_to_string(shell.path(file)).unwrap().parse().unwrap(), stamp.trim().parse().unwrap());
    context.seen[stamp.origin()] >= stamp
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_context_file_has_what_the_bookmark_had_seen() {
    let rig = Rig::one_region(|_| {}).await;
    let deposit = rig.shell.run("append --shard 3 deposit").await.succeeds();
    rig.shell.run("read --shard 3 --bookmark mark").await.succeeds();
    assert_eq!(rig.shell.run("read --shard 3 --bookmark mark --context seen").await.succeeds(), "");
    assert!(has_seen(&rig.shell, "seen", &deposit));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_context_file_has_what_the_group_had_seen() {
    let rig = Rig::one_region(|_| {}).await;
    rig.shell.run("topic create jobs --shards 1").await.succeeds();
    let job = rig.shell.run("append --topic jobs job").await.succeeds();
    rig.shell.run("read --topic jobs --group workers").await.succeeds();
    assert_eq!(rig.shell.run("read --topic jobs --group workers --context seen").await.succeeds(), "");
    assert!(has_seen(&rig.shell, "seen", &job));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_context_file_has_an_entry_by_the_time_that_it_is_printed() {
    let rig = Rig::one_region(|_| {}).await;
    // It is larger than a pipe, so the command is still printing.
    let large = rig.shell.feed("append --shard 3", &vec![b'x'; 500_000]).await.succeeds();
    let mut reader = rig.shell.spawn("read --shard 3 --context seen");
    tokio::io::AsyncBufReadExt::fill_buf(reader.stdout.get_mut()).await.unwrap();
    assert!(has_seen(&rig.shell, "seen", &large));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_command_keeps_what_another_has_added_to_its_context_file() {
    let rig = Rig::one_region(|_| {}).await;
    let mut reader = rig.shell.spawn("read --shard 3 --follow --context seen --bookmark mark");
    until("the reader to start", async || rig.shell.path("mark").exists()).await;
    reader.signal(rustix::process::Signal::STOP);
    let before = fs::read(rig.shell.path("mark")).unwrap();
    rig.shell.run("append --shard 3 request").await.succeeds();
    // Not through `--context seen`, since the reader may have been stopped while it held that file's lock.
    let reply = rig.shell.run("append --shard 4 reply --context other").await.succeeds();
    fs::rename(rig.shell.path("other"), rig.shell.path("seen")).unwrap();
    reader.signal(rustix::process::Signal::CONT);
    reader.line().await.unwrap();
    until("the reader to save", async || fs::read(rig.shell.path("mark")).unwrap() != before).await;
    assert!(has_seen(&rig.shell, "seen", &reply));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_append_that_fails_after_appending_does_not_say_that_it_appended_nothing() {
    let rig = Rig::one_region(|_| {}).await;
    let (_, closed) = std::io::pipe().unwrap();
    let status = rig.shell.command("append --shard 3 pay --context seen").stdout(closed).status().await;
    let entry = rig.shell.run("read --shard 3 --json").await.json().remove(0);
    assert_eq!(status.unwrap().code(), Some(3));
    assert!(has_seen(&rig.shell, "seen", entry["stamp"].as_str().unwrap()));

    let overlong = [&b"first\n"[..], &vec![b'x'; 3 << 20]].concat();
    rig.shell.feed("append --shard 4", &overlong).await.fails(3, "1 appended, 1 refused");

    let mut append = rig.shell.spawn("append --shard 5");
    let mut input = append.child.stdin.take().unwrap();
    input.write_all(b"first\n").await.unwrap();
    append.line().await.unwrap();
    append.signal(rustix::process::Signal::INT);
    assert_eq!(append.status().await, Some(3));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_from_the_oldest_that_printed_nothing_is_resumed() {
    let rig = Rig::one_region(|_| {}).await;
    let run = async |words| rig.shell.run(words).await.succeeds();
    run("append --shard 3 old").await;
    run("read --shard 3 --bookmark all").await;
    run("trim --shard 3 --before all").await;
    // A replica may hear of the trim a moment late.
    until("the trim", async || run("read --shard 3 --from oldest").await.is_empty()).await;
    run("read --shard 3 --from oldest --bookmark mark").await;
    run("append --shard 3 new").await;
    assert!(run("read --shard 3 --from oldest --bookmark mark").await.ends_with("new\n"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_sdks_reader_from_the_oldest_is_resumed_from_its_first_bookmark() {
    let rig = Rig::one_region(|_| {}).await;
    let run = async |words| rig.shell.run(words).await.succeeds();
    run("append --shard 3 old").await;
    run("read --shard 3 --bookmark all").await;
    run("trim --shard 3 --before all").await;
    until("every replica to have the trim", async || {
        let reads = join_all((0..12).map(|_| run("read --shard 3 --from oldest"))).await;
        reads.iter().all(String::is_empty)
    })
    .await;
    run("append --shard 3 new").await;
    let session = sennit::Client::start(rig.options(sennit::Origin(0))).unwrap().session();
    let mark = session.read([3], Start::Oldest, Until::End).await.unwrap().bookmark();
    let mut resumed = session.read([3], Start::Bookmark(mark), Until::End).await.unwrap();
    assert_eq!(resumed.next().await.unwrap().unwrap().data, "new");
}

#[tokio::test]
async fn commands_that_run_at_once_lose_no_change_to_a_clusters_files() {
    let scratch = Scratch::new();
    let shell = scratch.shell();
    let run = async |words: String| shell.run(&format!("{words} --cluster c/cluster.toml")).await.succeeds();
    shell.run("init --dir c east=10.0.0.1").await.succeeds();
    for number in 0..16 {
        run(format!("token add old-{number}")).await;
    }
    let changes = |number| {
        [
            format!("token revoke old-{number}"),
            format!("token add new-{number}"),
            format!("add-node east 10.0.1.{number}"),
        ]
    };
    join_all((0..16).flat_map(changes).map(&run)).await;
    let tokens = run("token list".into()).await;
    let cluster = fs::read_to_string(shell.path("c/cluster.toml")).unwrap();
    let nodes = ["address", "http"].map(|field| cluster.matches(&format!("{field} = \"10.0.1.")).count());
    assert_eq!((tokens.matches("old-").count(), tokens.matches("new-").count(), nodes), (0, 16, [16; 2]));
}

/// Has a program print each rename and each fsync as it makes them.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
const TRACER: &str = r#"
#include <stdio.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>
int rename(const char *from, const char *to) {
    dprintf(2, "rename %s\n", to);
    return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
int fsync(int file) {
    char link[64], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0) dprintf(2, "fsync %s\n", path);
    return syscall(SYS_fsync, file);
}
"#;

#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replaced_file_and_its_folder_are_synced() {
    let rig = Rig::one_region(|_| {}).await;
    let (shell, tracer) = (&rig.shell, rig.shell.path("tracer.so"));
    fs::write(shell.path("tracer.c"), TRACER).unwrap();
    let mut cc = tokio::process::Command::new("cc");
    cc.args(["-shared", "-fPIC", "-o"]).arg(&tracer).arg(shell.path("tracer.c"));
    assert!(cc.status().await.unwrap().success());
    for words in [
        "init --dir new/c east=10.0.0.1",
        "token revoke admin --cluster new/c/cluster.toml",
        "read --shard 3 --bookmark mark --context seen",
    ] {
        let output = shell.command(words).env("LD_PRELOAD", &tracer).output().await.unwrap();
        let trace = String::from_utf8(output.stderr).unwrap();
        let lines: Vec<_> = trace.lines().collect();
        assert!(output.status.success() && trace.contains("rename "), "{words}: {trace}");
        for (at, line) in lines.iter().enumerate() {
            let Some(name) = line.strip_prefix("rename ") else { continue };
            let folder = shell.path(name).parent().unwrap().canonicalize().unwrap();
            assert!(lines[at - 1].starts_with("fsync ") && lines[at - 1].ends_with(".draft"), "{trace}");
            assert_eq!(lines.get(at + 1).copied(), Some(&*format!("fsync {}", folder.display())), "{trace}");
        }
    }
}

//! The snippets on the pages that an application's developer reads.

use std::error::Error;

use sennit::{Client, ClientOptions, Conditions, GroupOptions, Output, Start, Until};

use crate::terminal::{Dev, Terminal, files_under, read, snippets};

mod hello {
    include!("../../../client/examples/hello.rs");

    pub const TEXT: &str = include_str!("../../../client/examples/hello.rs");

    pub fn run() {
        main().unwrap();
    }
}

/// Their snippets build, test or measure Sennit itself.
const FOR_CONTRIBUTORS: [&str; 3] = ["docs/BENCHMARKS.md", "docs/PERFORMANCE.md", "docs/SIMULATOR.md"];

/// The cluster that the README says to start.
fn start_dev(terminal: &Terminal) -> Dev {
    let [set_up] = snippets("README.md", "sh");
    Dev::start(terminal, set_up.strip_prefix("cargo run --release -- ").unwrap().split('#').next().unwrap())
}

/// For pages that need no second region.
fn start_small_dev(terminal: &Terminal) -> Dev {
    Dev::start(terminal, "dev --regions east --nodes 3 --lanes 4")
}

#[test]
fn every_page_with_a_snippet_is_named_by_a_test() {
    let tests = [files_under("crates/cli/tests", "rs"), files_under("python/tests", "py")].concat();
    let tests: String = tests.iter().map(|path| read(path)).collect();
    for page in files_under("docs", "md").iter().filter(|page| !FOR_CONTRIBUTORS.contains(&page.as_str())) {
        let has_snippet =
            ["```sh\n", "```python\n", "```rust\n"].iter().any(|fence| read(page).contains(fence));
        assert!(
            !has_snippet || tests.contains(page.trim_start_matches("docs/")),
            "no test runs the snippets of {page}"
        );
    }
}

#[test]
fn the_tour_and_the_rust_example_do_what_they_say() {
    let terminal = Terminal::new();
    let _dev = start_dev(&terminal);
    let [tour, _] = snippets("docs/guides/tour.md", "sh");
    let printed = terminal.run(&tour);
    let entries = ["open account 17", "move 20 from 17 to 42", "sold in east", "sold in far"];
    let place = |line: &str| entries.iter().position(|entry| line.ends_with(entry));
    assert_eq!(printed.lines().filter_map(place).collect::<Vec<_>>(), [0, 1, 2, 3, 3, 2]);

    assert_eq!(snippets("docs/guides/tour.md", "rust"), [hello::TEXT]);
    // No other test here depends on the process's folder.
    std::env::set_current_dir(terminal.folder()).unwrap();
    hello::run();
    assert!(terminal.run("sennit read --shard 9").contains("move 20 from 17 to 42"));
}

#[test]
#[ignore = "needs curl and jq"]
fn the_http_snippets_work_from_curl() {
    let terminal = Terminal::new();
    let _dev = start_dev(&terminal);
    let [_, brief] = snippets("docs/guides/tour.md", "sh");
    let printed = terminal.run(&brief.repeat(2));
    assert_eq!(printed.matches(r#""data": "move 20 from 17 to 42""#).count(), 2, "once in each read");

    // The last command follows the log for ever, so it is stopped at its first event.
    let [full, transfer, batch] = snippets("docs/HTTP.md", "sh");
    let (finite, follow) = full.trim_end().rsplit_once('\n').unwrap();
    let printed = terminal.run(&format!("{finite}\n{batch}\ngrep -m1 event: <({follow}\n)"));
    for expected in [r#""data":"open account 17""#, r#""shards":[3,7]"#, r#"{"stamps":[""#, "event: start"] {
        assert!(printed.contains(expected), "{expected}");
    }
    let (address, again) = (full.lines().next().unwrap(), transfer.lines().last().unwrap());
    let printed = terminal.run(&format!("{address}\n{transfer}\n{again}"));
    assert!(printed.contains(r#""stamp":"#) && printed.contains(r#""error":"conflict""#), "{printed}");
}

#[test]
#[ignore = "needs curl and jq"]
fn a_transfer_over_http_lands_once() {
    let terminal = Terminal::new();
    let _dev = start_small_dev(&terminal);
    let [transfer] = snippets("docs/guides/other-languages.md", "sh");
    let printed = terminal.run(&transfer);
    assert!(printed.contains("status 200\nstatus 409"), "{printed}");
    assert_eq!(terminal.run("sennit read --shard 7").matches("move 20 from ann to bob").count(), 1);
}

#[test]
#[ignore = "needs curl and jq"]
fn a_group_reads_from_the_command_line_and_over_http() {
    let terminal = Terminal::new();
    let _dev = start_small_dev(&terminal);
    let [command_line, several, steering, http] = snippets("docs/GROUPS.md", "sh");
    assert_eq!(terminal.run(&command_line).matches("order 17").count(), 1);
    terminal.run(&http);
    assert_eq!(terminal.run("sennit read --topic invoices").matches("invoice 17").count(), 1);
    assert!(terminal.run(&several).split_once("order 18").unwrap().1.contains("payment 18"));
    assert!(terminal.run(&steering).contains("order 17"));
}

#[test]
fn the_security_snippets_make_a_cluster_and_its_tokens() {
    let terminal = Terminal::new();
    let printed = terminal.run(&snippets::<3>("docs/SECURITY.md", "sh").concat());
    assert!(printed.contains("billing\tappend 0-99; read all"));
    let listed = terminal.run("sennit token list --cluster prod/cluster.toml");
    assert!(!listed.contains("billing") && listed.contains("each node: append 9.5 MiB/s; read unlimited"));
}

#[test]
fn the_snippets_on_topics_and_conditional_appends_do_what_they_say() {
    let terminal = Terminal::new();
    let _dev = start_small_dev(&terminal);
    let printed = terminal.run(&snippets::<3>("docs/TOPICS.md", "sh").concat());
    assert!(printed.contains(r#""shards":["orders/4"]"#));

    let [withdrawals] = snippets("docs/CONDITIONAL.md", "sh");
    let (first, second) = withdrawals.trim_end().rsplit_once('\n').unwrap();
    terminal.run(&format!("{first}\n({second}\n) && exit 1 || [ $? = 4 ]"));
}

#[test]
fn the_snippet_on_trims_does_what_it_says() {
    let terminal = Terminal::new();
    let _dev = start_small_dev(&terminal);
    let [trim] = snippets("docs/TRIM.md", "sh");
    let (first, last) = trim.trim_end().rsplit_once('\n').unwrap();
    let printed = terminal.run(&format!("{first}\n({last}\n) && exit 1 || [ $? = 1 ]"));
    assert_eq!(["deposit 50", "withdraw 20"].map(|entry| printed.matches(entry).count()), [0, 2]);
}

#[test]
fn the_erasures_do_what_their_page_says() {
    let terminal = Terminal::new();
    let _dev = start_small_dev(&terminal);
    let [erasures] = snippets("docs/ERASURE.md", "sh");
    let printed = terminal.run(&erasures);
    assert_eq!(["erased from every", "Monday", "Tuesday"].map(|it| printed.matches(it).count()), [2, 0, 1]);
}

#[test]
fn the_example_of_settings_is_valid() {
    let [settings] = snippets("docs/reference/settings.md", "toml");
    let config = format!("name = 'east-1'\ncluster = 'cluster.toml'\ndata = 'data'\n{settings}");
    toml::from_str::<sennit_node::NodeConfig>(&config).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_rust_fragments_run() -> Result<(), Box<dyn Error>> {
    let squeeze = |code: &str| code.split_whitespace().collect::<String>();
    for page in ["docs/CONDITIONAL.md", "docs/guides/consumer-group.md"] {
        let [fragment] = snippets(page, "rust");
        assert!(
            squeeze(include_str!("pages.rs")).contains(&squeeze(&fragment)),
            "{page} differs from this file"
        );
    }
    let terminal = Terminal::new();
    let _dev = start_small_dev(&terminal);
    let client =
        Client::connect(ClientOptions::from_file(terminal.folder().join(".sennit/cluster.toml"))?).await?;

    let session = client.session();
    let claimed = session.append_if([3], "worker 1 owns this", &Conditions::new().tag("owner")).await?;
    let mut reader = session.read([3], Start::Stamp(claimed), Until::End).await?;
    reader.next().await.transpose()?; // the claim
    let still_mine = Conditions::new().guard_on(3, "owner").unless_changed(&reader.bookmark());
    session.append_if([3, 7], "a result", &still_mine).await?; // refused once another worker has claimed
    session.append_if([3], "worker 2 owns this", &Conditions::new().tag("owner")).await?;
    assert!(session.append_if([3, 7], "another", &still_mine).await.unwrap_err().conflict().is_some());

    let [create, _] = snippets("docs/guides/consumer-group.md", "sh");
    terminal.run(&format!("{create}sennit append --topic purchases 'order 1'"));
    let (purchases, bills) = (client.topic("purchases").await?, client.topic("bills").await?);
    let options = GroupOptions { until: Until::End, ..GroupOptions::default() }; // the default never ends
    let mut member = client.session().join_group("biller", &purchases, options).await?;
    member.process(async |order| anyhow::Ok(Some(Output::new([&bills], invoice_for(&order))))).await?;
    member.leave().await;
    assert!(terminal.run("sennit read --topic bills").contains("invoice for order 1"));
    Ok(())
}

fn invoice_for(order: &sennit::Entry) -> Vec<u8> {
    [b"invoice for ", &*order.data].concat()
}

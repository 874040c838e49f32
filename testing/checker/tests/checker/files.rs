//! The file format.

use sennit_checker::*;

use crate::generated::history;

fn write(header: &Header, events: &[(Time, Event)]) -> Vec<u8> {
    let mut writer = HistoryWriter::new(Vec::new(), header).unwrap();
    events.iter().for_each(|(at, event)| writer.record(*at, event).unwrap());
    writer.finish().unwrap()
}

fn judge(text: &[u8]) -> Result<Report, FileError> {
    HistoryReader::new(text)?.check()
}

#[test]
fn concatenated_files_read_back_as_one_history() {
    let (header, events) = history(1, false);
    let (first, second) = events.split_at(events.len() / 2);
    let text = [write(&header, first), write(&header, second)].concat();
    let reader = HistoryReader::new(&text[..]).unwrap();
    assert_eq!(reader.header(), &header);
    assert_eq!(reader.collect::<Result<Vec<_>, _>>().unwrap(), events);
}

#[test]
fn the_documented_example_gives_the_documented_counterexample() {
    let page = include_str!("../../../../docs/CHECKER.md");
    let example = page.split("```json\n").nth(1).unwrap().split("```").next().unwrap();
    let report = judge(example.as_bytes()).unwrap();
    assert!(page.contains(&report.violations[0].to_string()), "{report}");
}

#[test]
fn bad_files_get_an_error_that_names_the_line() {
    let (east, far) = (write(&Header::new(["east"]), &[]), write(&Header::new(["far"]), &[]));
    assert!(matches!(judge(b""), Err(FileError::NoHeader)));
    assert!(matches!(judge(&[&east[..], &far].concat()), Err(FileError::OtherRun { line: 2 })));
    assert!(matches!(
        judge(&[&east[..], b"\n{\"at\":1,\"eve"].concat()),
        Err(FileError::Malformed { line: 3, .. })
    ));
    assert!(matches!(judge(&[&east[..], b"{\"at\":1}"].concat()), Err(FileError::Malformed { line: 2, .. })));
}

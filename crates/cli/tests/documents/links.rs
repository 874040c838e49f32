//! Every relative link in every Markdown file leads to a file, and to a heading if it names one.

use std::path::Path;

use crate::terminal::{files_under, in_repository, read};

#[test]
fn every_link_leads_somewhere() {
    let mut broken = Vec::new();
    for page in files_under("", "md") {
        let prose: String = outside_fences(&read(&page)).split('`').step_by(2).collect();
        let targets = prose.split("](").skip(1).filter_map(|rest| Some(rest.split_once(')')?.0));
        for target in targets.filter(|target| !target.contains("://")) {
            let (file, anchor) = target.split_once('#').unwrap_or((target, ""));
            let path =
                if file.is_empty() { page.clone().into() } else { Path::new(&page).with_file_name(file) };
            let path = path.to_str().unwrap();
            if !in_repository(path).exists() || !anchor.is_empty() && !has_heading(&read(path), anchor) {
                broken.push(format!("{page}: {target}"));
            }
        }
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn the_index_lists_every_page() {
    let index = read("docs/README.md");
    let pages = files_under("docs", "md").into_iter().filter(|page| page != "docs/README.md");
    let missing: Vec<_> = pages.filter(|page| !index.contains(&page.replace("docs/", "]("))).collect();
    assert!(missing.is_empty(), "add these to docs/README.md: {missing:?}");
}

fn outside_fences(page: &str) -> String {
    page.split("```").step_by(2).collect()
}

/// As GitHub makes anchors.
fn has_heading(page: &str, anchor: &str) -> bool {
    let slug = |heading: &str| {
        let words = heading.trim_start_matches('#').trim().to_lowercase().replace(' ', "-");
        words.replace(|it: char| !it.is_alphanumeric() && !"-_".contains(it), "")
    };
    outside_fences(page).lines().any(|line| line.starts_with('#') && slug(line) == anchor)
}

//! Naming the places where a region has uploaded before, without ever calling one "former" that holds a backup in use.

use sennit_wire::RegionSettings;

use super::region::RegionReports;

/// Where a living region uploads now.
struct InUse {
    /// The names on the way to its bucket.
    place: Vec<String>,
    /// Its own folder there, as an operator would write that, and its name.
    text: String,
}

/// One line for each of the living regions' former buckets. `has_all` says that there is no other living region.
pub(super) fn describe(living: &[&RegionReports], has_all: bool) -> Vec<String> {
    let (mut in_use, mut former, mut is_known) = (Vec::new(), Vec::new(), has_all);
    for region in living {
        let Some((head, erasure)) = region.epoch_lanes_head().and_then(|it| Some((it, it.erasure.as_ref()?)))
        else {
            is_known = false;
            continue;
        };
        in_use.extend(head.settings.bucket_in(&region.name).map(|url| InUse {
            place: resolve(&url),
            text: format!(
                "{}/{} of {}",
                without_options(&url).trim_end_matches('/'),
                erasure.folder,
                region.name
            ),
        }));
        let url = |it: &String| {
            RegionSettings { bucket: Some(it.clone()), ..Default::default() }.bucket_in(&region.name)
        };
        former.extend(erasure.former_buckets.iter().filter_map(url));
    }
    former.iter().map(|url| describe_one(url, &in_use, is_known)).collect()
}

fn describe_one(url: &str, in_use: &[InUse], is_known: bool) -> String {
    let place = resolve(url);
    let inside =
        Vec::from_iter(in_use.iter().filter(|it| it.place.starts_with(&place)).map(|it| it.text.as_str()));
    match (is_known, inside.is_empty()) {
        (false, _) => {
            format!("any old objects in {url}; keep it, since a region that has not answered may use it")
        }
        (true, false) => {
            format!("any old objects in {url}; keep it, since it has the folder {}", inside.join(", and "))
        }
        (true, true) => format!("the former bucket {url}"),
    }
}

/// Two endpoints may be names of one server, so they do not tell buckets apart.
fn without_options(url: &str) -> &str {
    if url.starts_with("s3://") { url.split_once('?').map_or(url, |(place, _)| place) } else { url }
}

/// A folder's links are followed too, if this machine has them.
fn resolve(url: &str) -> Vec<String> {
    let real = url.starts_with('/').then(|| std::fs::canonicalize(url).ok()).flatten();
    let mut names = Vec::new();
    for name in real.as_deref().and_then(|it| it.to_str()).unwrap_or(without_options(url)).split('/') {
        match name {
            "" | "." => {}
            ".." => drop(names.pop()),
            name => names.push(name.to_owned()),
        }
    }
    names
}

#[cfg(test)]
mod tests {
    use super::*;

    /// BUG-5005.
    #[test]
    fn a_place_is_former_only_if_nothing_in_use_can_be_inside_it() {
        let is_former = |url, used: &str, is_known| {
            let in_use = InUse { place: resolve(used), text: used.into() };
            describe_one(url, &[in_use], is_known).starts_with("the former")
        };
        for used in
            ["s3://log/prod", "s3://log/prod/", "s3://log/prod?region=eu-west-1", "s3://log/prod/again"]
        {
            assert!(!is_former("s3://log/prod?endpoint=http://old", used, true), "{used}");
        }
        assert!(!is_former("/no/such/log", "/no//such/./other/../log", true));
        assert!(is_former("s3://log/prod", "s3://log/production", true));
        assert!(!is_former("s3://log/prod", "s3://log/production", false));
    }
}

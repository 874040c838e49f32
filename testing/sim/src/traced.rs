//! The seeds in `traced.txt`, whose delays someone has traced to open bugs.
//!
//! Only a delay can be excused. A check of time records what was late and lets the seed go on, so every other check
//! still runs. Those panic, and a panic fails the seed whatever is listed.

const LIST: &str = include_str!("../traced.txt");

/// How a seed ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    Passed,
    /// Nothing was wrong but delays that are listed. It has a line for each, which begins with its bug.
    Traced(String),
    /// The story of a check that failed, or of a panic in the code under test.
    Failed(String),
}

impl Verdict {
    pub(crate) fn of(seed: u64, panic: Option<String>, delays: &[String]) -> Self {
        Self::by_list(LIST, seed, panic, delays)
    }

    fn by_list(list: &str, seed: u64, panic: Option<String>, delays: &[String]) -> Self {
        if let Some(story) = panic {
            return Self::Failed(story);
        }
        let mut lines = Vec::new();
        for delay in delays {
            match parse(list).find(|traced| traced.seed == seed && delay.contains(traced.words)) {
                Some(traced) => lines.push(format!("{}: {delay}", traced.bug)),
                None => return Self::Failed(delay.clone()),
            }
        }
        if lines.is_empty() { Self::Passed } else { Self::Traced(lines.join("\n")) }
    }

    pub fn is_failure(&self) -> bool {
        matches!(self, Self::Failed(_))
    }
}

struct TracedSeed<'a> {
    seed: u64,
    bug: &'a str,
    words: &'a str,
}

fn parse(list: &str) -> impl Iterator<Item = TracedSeed<'_>> {
    list.lines().filter(|line| !line.starts_with('#')).map(|line| {
        if let [seed, bug, words] = Vec::from_iter(line.trim().splitn(3, ' '))[..]
            && let Ok(seed) = seed.parse()
            && bug.starts_with("BUG-")
        {
            return TracedSeed { seed, bug, words };
        }
        panic!("traced.txt has {line:?}, which is not a seed, a bug and some words")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const LATE: &str = "a heal was late: n3 had Pause";

    fn verdict(seed: u64, panic: Option<&str>, delays: &[&str]) -> Verdict {
        let delays = Vec::from_iter(delays.iter().map(|delay| delay.to_string()));
        Verdict::by_list("# A comment\n7 BUG-1 n3 had Pause", seed, panic.map(String::from), &delays)
    }

    #[test]
    fn a_delay_is_excused_only_with_its_seed_and_its_words() {
        assert_eq!(verdict(7, None, &[LATE]), Verdict::Traced(format!("BUG-1: {LATE}")));
        assert_eq!(verdict(8, None, &[LATE]), Verdict::Failed(LATE.into()));
        assert_eq!(verdict(7, None, &[LATE, "n4 had Pause"]), Verdict::Failed("n4 had Pause".into()));
    }

    #[test]
    fn a_panic_is_never_excused() {
        assert_eq!(verdict(7, Some(LATE), &[]), Verdict::Failed(LATE.into()));
        assert_eq!(verdict(7, Some("an entry is lost"), &[LATE]), Verdict::Failed("an entry is lost".into()));
    }

    #[test]
    fn a_listed_seed_may_pass() {
        assert_eq!(verdict(7, None, &[]), Verdict::Passed);
    }

    #[test]
    #[should_panic(expected = "not a seed, a bug and some words")]
    fn a_line_needs_its_words() {
        parse("7 BUG-1 ").count();
    }

    #[test]
    fn the_list_is_in_the_order_of_its_seeds() {
        assert!(parse(LIST).is_sorted_by_key(|traced| traced.seed));
    }
}

//! Keeps each consumer group's log for as long as the topics that the group reads, unless its retention was set by hand.

use sennit_wire::{Retain, TopicDefinition, TopicId};

use crate::state::{Catalogue, CatalogueEntry};

impl Catalogue {
    /// What the groups' logs must become, now that a topic has been logged which had the retention `before`. That topic may be
    /// a group's log or one that groups read, since regions hear of the two in either order.
    pub(super) fn lengthened_group_logs(&self, id: TopicId, before: Option<Retain>) -> Vec<TopicDefinition> {
        let logged = &self.topics[&id];
        let mut logs = vec![logged];
        if before.unwrap_or_default() != logged.definition.retain() {
            let reads_it = |log: &&CatalogueEntry| {
                log.definition.options.group_topics.as_ref().is_some_and(|topics| topics.contains(&id))
            };
            logs.extend(self.topics.values().filter(reads_it));
        }
        logs.into_iter()
            .filter(|log| !log.is_deleted())
            .filter_map(|log| self.lengthened(&log.definition))
            .collect()
    }

    /// The same for every group, since an older release lengthened a log only when a member joined.
    pub(super) fn all_lengthened_group_logs(&self) -> Vec<TopicDefinition> {
        self.topics
            .values()
            .filter(|log| !log.is_deleted())
            .filter_map(|log| self.lengthened(&log.definition))
            .collect()
    }

    /// Another group's log does not count as one of its topics, so one change never sets off a chain.
    fn lengthened(&self, log: &TopicDefinition) -> Option<TopicDefinition> {
        let topics = log.options.group_topics.iter().flatten().filter_map(|id| self.topics.get(id));
        let counts =
            |topic: &&CatalogueEntry| !topic.is_deleted() && topic.definition.options.group_topics.is_none();
        let needed = topics.filter(counts).map(|topic| topic.definition.retain()).reduce(Retain::longer)?;
        let retention = log.retention.created_again(needed.for_group_log());
        (retention != log.retention).then(|| TopicDefinition { retention, ..log.clone() })
    }
}

#[cfg(test)]
mod tests {
    use sennit_wire::{NewTopic, Origin};

    use super::*;
    use crate::state::CatalogueChange;

    /// BUG-3613.
    #[test]
    fn a_stored_log_that_is_shorter_than_its_topic_is_lengthened_once() {
        let (east, mut catalogue) = (Origin(0), Catalogue::default());
        let (id, orders) =
            NewTopic { retain: Retain::Forever, ..NewTopic::new("orders", 1) }.define(east).unwrap();
        let (_, log) =
            NewTopic { group_topics: [id].into(), ..NewTopic::new("_group.pay", 1) }.define(east).unwrap();
        [orders, log].into_iter().for_each(|it| catalogue.apply(CatalogueChange::Logged(east, it)));
        let [log] = catalogue.all_lengthened_group_logs().try_into().unwrap();
        assert_eq!((&*log.name, log.retain()), ("_group.pay", Retain::Forever));
        catalogue.apply(CatalogueChange::Logged(east, log));
        assert_eq!(catalogue.all_lengthened_group_logs(), []);
    }
}

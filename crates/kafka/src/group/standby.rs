//! Takes its work from a member that must stand by, since another region has its group.
//!
//! Most clients stop when they are told that they are no member. But franz-go's cooperative consumers and Connect's workers
//! go on until a rebalance completes. So a join that still claims some work gets a generation of its own, in which it is
//! assigned nothing. That needs no record: its next heartbeat or join finds that it is no member.
//!
//! ```text
//! consumer's subscription  version, topics, user data, work…
//! consumer's assignment    version, work, user data
//! worker's subscription    version, URL, config offset, its last assignment
//! worker's assignment      version, error, leader, leader's URL, config offset, work, revoked work, delay
//! work                     count, (topic or connector, count, partition or task…)…
//! ```

use bytes::{Buf, Bytes};
use kafka_protocol::messages::{JoinGroupRequest, JoinGroupResponse, SyncGroupResponse};

use super::consumer::{take_name, take_topics, take_work};

/// A count of zero, or a delay of zero.
const ZERO: &[u8] = &[0; 4];

/// The answers to the join and to its SyncGroup. None if it claims no work.
pub fn revoke(
    request: &JoinGroupRequest,
    member_id: String,
) -> Option<(JoinGroupResponse, SyncGroupResponse)> {
    let revoke = match request.protocol_type.as_str() {
        "consumer" => revoke_partitions,
        "connect" => revoke_tasks,
        _ => return None,
    };
    let (protocol, assignment) =
        request.protocols.iter().find_map(|it| Some((&it.name, revoke(&it.metadata)?)))?;
    let [protocol_type, protocol] = [&request.protocol_type, protocol].map(|it| Some(it.to_string().into()));
    let joined = JoinGroupResponse::default()
        .with_generation_id(0)
        .with_leader("another-region".into())
        .with_member_id(member_id.into())
        .with_protocol_type(protocol_type.clone())
        .with_protocol_name(protocol.clone());
    let synced = SyncGroupResponse::default().with_protocol_type(protocol_type).with_protocol_name(protocol);
    Some((joined, synced.with_assignment(assignment)))
}

fn revoke_partitions(mut subscription: &[u8]) -> Option<Bytes> {
    take_topics(&mut subscription)?;
    take_bytes(&mut subscription)?;
    has_work(&mut subscription)?.then(|| [&[0; 2], ZERO, ZERO].concat().into())
}

fn revoke_tasks(mut subscription: &[u8]) -> Option<Bytes> {
    subscription.try_get_i16().ok()?;
    take_name(&mut subscription)?;
    subscription.try_get_i64().ok()?;
    let last = take_bytes(&mut subscription)?;
    let mut rest = last;
    rest.try_get_i32().ok()?;
    take_name(&mut rest)?;
    take_name(&mut rest)?;
    rest.try_get_i64().ok()?;
    let (front, work) = last.split_at(last.len() - rest.len());
    has_work(&mut rest)?.then(|| [front, ZERO, &work[..work.len() - rest.len()], ZERO].concat().into())
}

fn has_work(input: &mut &[u8]) -> Option<bool> {
    Some(!take_work(input)?.is_empty())
}

fn take_bytes<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = input.try_get_i32().ok()?;
    input.split_off(..length.max(0) as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORK: &[u8] = &[0, 0, 0, 1, 0, 1, b'a', 0, 0, 0, 1, 0, 0, 0, 7];

    #[test]
    fn a_worker_is_told_to_stop_just_the_tasks_that_it_has() {
        let front = &[0, 2, 0, 0, 0, 1, b'l', 0, 1, b'u', 0, 0, 0, 0, 0, 0, 0, 9][..];
        let subscription = |work| {
            let last = [front, work, ZERO, ZERO].concat();
            [&[0, 2], &front[7..], &(last.len() as u32).to_be_bytes(), &last].concat()
        };
        assert_eq!(revoke_tasks(&subscription(WORK)).unwrap(), [front, ZERO, WORK, ZERO].concat());
        assert_eq!(revoke_tasks(&subscription(ZERO)), None);
        let whole = subscription(WORK);
        assert!((0..whole.len()).all(|length| revoke_tasks(&whole[..length]).is_none()));
    }
}

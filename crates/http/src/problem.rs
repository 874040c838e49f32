//! Failures, as status codes and JSON. The status gives the cause, and `outcome` an append's fate.

use std::fmt::Display;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use sennit::{
    AppendError, BatchError, ConnectError, ContextError, KeyedError, KeyedUnknown, ReadError, Refusal,
    Refused, Stamp, TopicError, TrimError, Unknown, Unsent,
};
use sennit_wire::Malformed;
use serde::Serialize;

/// A parser's message may quote all of its input, and no permit counts an error that waits to be sent.
const MAX_MESSAGE_BYTES: usize = 4 << 10;

/// As many as a batch may have entries with conditions.
const MAX_LISTED_ERRORS: usize = 2000;

#[derive(Clone, Debug, Serialize)]
pub struct Problem {
    #[serde(skip)]
    status: StatusCode,
    error: &'static str,
    message: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    outcome: Option<ProblemOutcome>,
    /// The stamp of the entry that a guard failed on.
    #[serde(skip_serializing_if = "Option::is_none")]
    conflict: Option<String>,
    /// Present if this request has a key and appended nothing, whatever an earlier one did.
    #[serde(skip_serializing_if = "Option::is_none")]
    attempt: Option<ProblemOutcome>,
    #[serde(flatten)]
    batch: Option<Box<BatchDetails>>,
    /// Whether it is both safe and useful to send the same request again.
    retryable: bool,
}

#[derive(Clone, Debug, Default, Serialize)]
struct BatchDetails {
    /// The index of the entry that the problem is about.
    #[serde(skip_serializing_if = "Option::is_none")]
    entry: Option<usize>,
    /// For each entry, its stamp if it was acknowledged.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    stamps: Vec<Option<String>>,
    /// Those of the first entries that have no stamp.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    errors: Vec<Problem>,
    /// Present if any entry has a stamp.
    #[serde(skip_serializing_if = "Option::is_none")]
    context: Option<String>,
}

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "lowercase")]
enum ProblemOutcome {
    Refused,
    Unknown,
    /// Another entry was appended under the key.
    Conflict,
}

impl Problem {
    pub fn new(status: StatusCode, error: &'static str, message: impl Display) -> Self {
        let retryable = matches!(status.as_u16(), 408 | 429 | 503 | 504 | 507);
        let mut message = message.to_string();
        if message.len() > MAX_MESSAGE_BYTES {
            let half = MAX_MESSAGE_BYTES / 2;
            let (head, tail) =
                (message.floor_char_boundary(half), message.ceil_char_boundary(message.len() - half));
            message = format!("{} … {}", &message[..head], &message[tail..]);
        }
        Self { status, error, message, outcome: None, conflict: None, attempt: None, batch: None, retryable }
    }

    pub fn bad_request(message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "bad_request", message)
    }

    pub fn short_body(cause: impl Display) -> Self {
        Self::bad_request(format!("the body was cut short: {cause}"))
    }

    pub fn slow_body() -> Self {
        Self::new(StatusCode::REQUEST_TIMEOUT, "slow_body", "the body took too long to arrive")
    }

    pub fn unavailable(message: impl Display) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", message)
    }

    pub fn unauthenticated() -> Self {
        let message = "the token is missing, unknown or revoked; send it as `Authorization: Bearer TOKEN`";
        Self::new(StatusCode::UNAUTHORIZED, "unauthenticated", message)
    }

    pub fn crowded() -> Self {
        Self::new(
            StatusCode::TOO_MANY_REQUESTS,
            "crowded",
            "this node is full, and this token already has its share of it; wait, or try another node",
        )
    }

    pub fn throttled() -> Self {
        let message = "this token is too far behind its quota on this node; wait, and send the request again";
        Self::new(StatusCode::TOO_MANY_REQUESTS, "throttled", message)
    }

    pub fn is_retryable(&self) -> bool {
        self.retryable
    }

    pub fn of_unknown_outcome(self) -> Self {
        Self { outcome: Some(ProblemOutcome::Unknown), retryable: false, ..self }
    }

    fn of_attempt(cause: AppendError, is_keyed: bool) -> Self {
        if is_keyed { KeyedError::of_attempt(cause).into() } else { cause.into() }
    }

    /// Blames one entry of a batch, unless the cause may pass.
    pub fn of_entry(mut self, index: usize) -> Self {
        if !self.retryable {
            self.message = format!("entry {}: {}", index + 1, self.message);
            self.batch.get_or_insert_default().entry = Some(index);
        }
        self
    }

    pub fn of_unsent(Unsent { index, cause }: Unsent, entries: usize, is_keyed: bool) -> Self {
        let mut problem = index.into_iter().fold(Self::of_attempt(cause, is_keyed), Self::of_entry);
        problem.batch.get_or_insert_default().stamps = vec![None; entries];
        problem
    }

    /// For a batch whose entries were sent, and not all acknowledged.
    pub fn of_batch(
        BatchError { index, cause, stamps }: BatchError,
        outcomes: &[Result<Stamp, AppendError>],
        context: String,
        is_keyed: bool,
    ) -> Self {
        let explain = |cause| Self::of_attempt(cause, is_keyed).of_append(is_keyed);
        let failures = || outcomes.iter().enumerate().filter_map(|(index, it)| Some((index, it.err()?)));
        // A guard's failure is an entry's own, whereas the others come in thousands that are alike.
        let (own, common) = failures().partition::<Vec<_>, _>(|(_, cause)| cause.conflict().is_some());
        let mut listed = Vec::from_iter(own.iter().chain(&common).take(MAX_LISTED_ERRORS));
        listed.sort_unstable_by_key(|(index, _)| *index);
        let list = |&&(index, cause)| Self {
            batch: Some(Box::new(BatchDetails { entry: Some(index), ..BatchDetails::default() })),
            ..explain(cause)
        };
        let is_partial = stamps.iter().any(Option::is_some);
        let mut problem = explain(cause);
        problem.message = format!("entry {}: {}", index + 1, problem.message);
        problem.attempt = problem.attempt.filter(|_| !is_partial);
        if is_keyed {
            let may_pass = |(_, cause)| KeyedError::of_attempt(cause).is_retryable();
            problem.retryable |= problem.error != "key_reused" && failures().any(may_pass);
        } else if is_partial {
            problem = problem.of_unknown_outcome();
        }
        problem.batch = Some(Box::new(BatchDetails {
            entry: None,
            stamps: stamps.iter().map(|stamp| stamp.map(|it| it.to_string())).collect(),
            errors: listed.iter().map(list).collect(),
            context: is_partial.then_some(context),
        }));
        problem
    }

    /// What to answer instead, if the request may have gone by a name's earlier topic. None if that changes nothing, or
    /// if a repeat would not be safe.
    pub fn for_stale_name(&self, is_keyed: bool) -> Option<Self> {
        let may_be_stale =
            ["unknown_topic", "deleted", "trimmed", "bad_bookmark", "bad_request"].contains(&self.error);
        let problem =
            Self::unavailable("a topic may just have been deleted and created again; send the request again");
        match self.outcome {
            _ if !may_be_stale => None,
            None => Some(problem),
            Some(ProblemOutcome::Unknown) if !is_keyed => None,
            Some(_) => Some(Self { attempt: self.attempt, ..problem.of_append(is_keyed) }),
        }
    }

    /// Says what this means for an append. However a keyed one failed, it may be a repeat of one that
    /// did not, so it is never called refused.
    pub fn of_append(self, is_keyed: bool) -> Self {
        let (status, outcome) = match self.status {
            _ if self.outcome.is_some() => return self,
            StatusCode::SERVICE_UNAVAILABLE if is_keyed => {
                (StatusCode::GATEWAY_TIMEOUT, ProblemOutcome::Unknown)
            }
            status @ (StatusCode::GATEWAY_TIMEOUT | StatusCode::GONE) => (status, ProblemOutcome::Unknown),
            status if is_keyed => (status, ProblemOutcome::Unknown),
            status => (status, ProblemOutcome::Refused),
        };
        let retryable = self.retryable && (is_keyed || matches!(outcome, ProblemOutcome::Refused));
        let is_in_doubt = matches!(self.status, StatusCode::GATEWAY_TIMEOUT | StatusCode::GONE);
        let attempt = (is_keyed && !is_in_doubt).then_some(ProblemOutcome::Refused);
        Self { status, outcome: Some(outcome), attempt, retryable, ..self }
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(&self)).into_response();
        if self.status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        if self.status == StatusCode::TOO_MANY_REQUESTS {
            response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
        }
        response.extensions_mut().insert(self);
        response
    }
}

impl From<ConnectError> for Problem {
    fn from(error: ConnectError) -> Self {
        Self { retryable: error.is_retryable(), ..Self::unavailable(error) }
    }
}

impl From<Refusal> for Problem {
    fn from(refusal: Refusal) -> Self {
        let (status, error) = match refusal {
            Refusal::UnknownShard(_) => (StatusCode::BAD_REQUEST, "unknown_shard"),
            Refusal::TopicDeleted => (StatusCode::NOT_FOUND, "unknown_topic"),
            Refusal::UnknownContext => (StatusCode::BAD_REQUEST, "bad_context"),
            Refusal::Forbidden => (StatusCode::FORBIDDEN, "forbidden"),
            Refusal::TooLarge { .. } => (StatusCode::PAYLOAD_TOO_LARGE, "too_large"),
            Refusal::DiskFull => (StatusCode::INSUFFICIENT_STORAGE, "disk_full"),
            Refusal::TooManyForGroup => (StatusCode::CONFLICT, "too_many_for_group"),
            Refusal::TooManyTopics => (StatusCode::CONFLICT, "too_many_topics"),
            Refusal::BatchedWithDeleted | Refusal::Resized(_) => return Self::unavailable(refusal),
            Refusal::TooManyKeys => (StatusCode::TOO_MANY_REQUESTS, "too_many_keys"),
            Refusal::Conflict(_) => (StatusCode::CONFLICT, "conflict"),
            Refusal::StaleGuard(_) => (StatusCode::CONFLICT, "stale_guard"),
            _ => return Self::bad_request(refusal),
        };
        Self {
            conflict: refusal.conflict().map(|stamp| stamp.to_string()),
            ..Self::new(status, error, refusal)
        }
    }
}

impl From<AppendError> for Problem {
    fn from(error: AppendError) -> Self {
        match error {
            AppendError::Refused(Refused::Because(refusal)) => refusal.into(),
            AppendError::Refused(
                why @ (Refused::NeverSent(_)
                | Refused::Outage(_)
                | Refused::BadConditions(sennit::BadConditions::LooseKeys)),
            ) => Self { retryable: error.is_retryable(), ..Self::unavailable(why) },
            AppendError::Refused(why @ Refused::NotYetHere) => {
                Self { retryable: true, ..Self::new(StatusCode::SERVICE_UNAVAILABLE, "not_yet_here", why) }
            }
            AppendError::Refused(why) => Self::bad_request(why),
            AppendError::Unknown(Unknown::TooOld) => Self::new(StatusCode::GONE, "too_old", error),
            AppendError::Unknown(Unknown::Outage(_) | Unknown::ShutOut) => {
                Self { retryable: false, ..Self::new(StatusCode::GATEWAY_TIMEOUT, "unknown", error) }
            }
            AppendError::Unknown(_) => Self::new(StatusCode::GATEWAY_TIMEOUT, "unknown", error),
        }
    }
}

impl From<KeyedError> for Problem {
    fn from(error: KeyedError) -> Self {
        let (cause, outcome) = match error {
            KeyedError::Reused(_) => (
                Self::new(StatusCode::UNPROCESSABLE_ENTITY, "key_reused", error),
                Some(ProblemOutcome::Conflict),
            ),
            KeyedError::Unknown(KeyedUnknown::AttemptRefused(why)) => {
                (AppendError::Refused(why).into(), None)
            }
            KeyedError::Unknown(KeyedUnknown::Unanswered(why)) => (AppendError::Unknown(why).into(), None),
        };
        Self { message: error.to_string(), outcome, ..cause }
    }
}

impl From<ContextError> for Problem {
    fn from(error: ContextError) -> Self {
        let message = format!("the context cannot be used: {error}");
        match error {
            ContextError::Refused(refusal) => refusal.into(),
            ContextError::Unavailable | ContextError::Outage(_) => {
                Self { retryable: error.is_retryable(), ..Self::unavailable(message) }
            }
            ContextError::NotYetHere { .. } => {
                Self::new(StatusCode::SERVICE_UNAVAILABLE, "not_yet_here", message)
            }
            ContextError::OtherCluster | ContextError::Forged(_) | ContextError::OtherHistory { .. } => {
                Self::new(StatusCode::BAD_REQUEST, "bad_context", message)
            }
        }
    }
}

impl From<ReadError> for Problem {
    fn from(error: ReadError) -> Self {
        let (status, code) = match &error {
            ReadError::Refused(refusal) => return (*refusal).into(),
            ReadError::ShutOut => return Self::unauthenticated(),
            ReadError::Forbidden => (StatusCode::FORBIDDEN, "forbidden"),
            ReadError::UnknownShard(_) => (StatusCode::BAD_REQUEST, "unknown_shard"),
            ReadError::NoShards
            | ReadError::ByKey
            | ReadError::TooManyShards
            | ReadError::NoSuchOffset { .. }
            | ReadError::ForeignOffset(_)
            | ReadError::MisplacedOffset
            | ReadError::LaxKeys
            | ReadError::NotKeys
            | ReadError::Uncounted(_)
            | ReadError::UnknownStamp(_) => (StatusCode::BAD_REQUEST, "bad_request"),
            ReadError::TooFarBack { .. } => (StatusCode::UNPROCESSABLE_ENTITY, "too_far_back"),
            ReadError::UnrecordedKeys(_) => (StatusCode::UNPROCESSABLE_ENTITY, "unrecorded_keys"),
            ReadError::Deleted(_) => (StatusCode::GONE, "deleted"),
            ReadError::Trimmed { .. } | ReadError::Holes { .. } => (StatusCode::GONE, "trimmed"),
            ReadError::Damaged { .. } => (StatusCode::BAD_GATEWAY, "damaged"),
            ReadError::Corrupt(_) | ReadError::OutOfOrder(_) => (StatusCode::BAD_GATEWAY, "corrupt"),
            ReadError::Bookmark(ContextError::NotYetHere { .. }) => {
                (StatusCode::SERVICE_UNAVAILABLE, "not_yet_here")
            }
            ReadError::Bookmark(ContextError::Unavailable | ContextError::Outage(_))
            | ReadError::Outage(_)
            | ReadError::Unavailable(_)
            | ReadError::EndUnknown(_)
            | ReadError::RolledBack
            | ReadError::MadeAnew => (StatusCode::SERVICE_UNAVAILABLE, "unavailable"),
            ReadError::Bookmark(_) | ReadError::OtherShards | ReadError::OtherKeys => {
                (StatusCode::BAD_REQUEST, "bad_bookmark")
            }
        };
        Self { retryable: error.is_retryable(), ..Self::new(status, code, error) }
    }
}

impl From<TopicError> for Problem {
    fn from(error: TopicError) -> Self {
        let (status, code) = match error {
            TopicError::Refused(refusal) => return refusal.into(),
            TopicError::Bad(_) | TopicError::BadList(_) => (StatusCode::BAD_REQUEST, "bad_request"),
            TopicError::Unknown(_) => (StatusCode::NOT_FOUND, "unknown_topic"),
            TopicError::NoSuchShard { .. } => (StatusCode::BAD_REQUEST, "unknown_shard"),
            TopicError::Exists { .. }
            | TopicError::OtherRetention { .. }
            | TopicError::Collision(_)
            | TopicError::BeingDeleted(_) => (StatusCode::CONFLICT, "topic_exists"),
            TopicError::Unheard(_) | TopicError::DeletionUnheard(_) | TopicError::RetentionUnheard(_) => {
                (StatusCode::SERVICE_UNAVAILABLE, "unavailable")
            }
            TopicError::NotYetHere => (StatusCode::SERVICE_UNAVAILABLE, "not_yet_here"),
            TopicError::Unavailable | TopicError::Outage(_) => {
                (StatusCode::SERVICE_UNAVAILABLE, "unavailable")
            }
        };
        Self { retryable: error.is_retryable(), ..Self::new(status, code, error) }
    }
}

impl From<TrimError> for Problem {
    fn from(error: TrimError) -> Self {
        let (status, code) = match &error {
            TrimError::Refused(refusal) => return (*refusal).into(),
            TrimError::Forbidden => (StatusCode::FORBIDDEN, "forbidden"),
            TrimError::NoShards | TrimError::ByKey => (StatusCode::BAD_REQUEST, "bad_request"),
            TrimError::BeyondEnd => (StatusCode::BAD_REQUEST, "beyond_end"),
            TrimError::Bookmark(ContextError::NotYetHere { .. }) => {
                (StatusCode::SERVICE_UNAVAILABLE, "not_yet_here")
            }
            TrimError::Bookmark(ContextError::Unavailable | ContextError::Outage(_))
            | TrimError::Outage(_)
            | TrimError::Unavailable(_) => (StatusCode::SERVICE_UNAVAILABLE, "unavailable"),
            TrimError::Bookmark(_) | TrimError::OtherShards => (StatusCode::BAD_REQUEST, "bad_bookmark"),
        };
        Self { retryable: error.is_retryable(), ..Self::new(status, code, error) }
    }
}

impl From<Malformed> for Problem {
    fn from(Malformed(complaint): Malformed) -> Self {
        Self::bad_request(complaint)
    }
}

impl From<QueryRejection> for Problem {
    fn from(rejection: QueryRejection) -> Self {
        Self::bad_request(rejection.body_text())
    }
}

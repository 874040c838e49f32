//! Kafka's frames: a length, a header and a body. A frame that cannot be understood ends its connection, as in Kafka.

use std::io;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::{BufMut, Bytes, BytesMut};
use futures::future::LocalBoxFuture;
use kafka_protocol::messages::{ApiKey, RequestHeader, ResponseHeader};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion};
use parking_lot::Mutex;
use sennit_gateway::Permit;
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::bounds::{Bounded, Budget, Metered};
use crate::legacy::upgrade_offset_commit;

/// The key and the version, which begin every header.
const KIND_BYTES: usize = 4;

/// What remains of a request once the next may begin. It gives the frame to send, which is empty if none is due.
pub type Answer = LocalBoxFuture<'static, Result<Frame>>;

/// An encoded answer.
#[derive(Default)]
pub struct Frame {
    pub pieces: Vec<Bytes>,
    /// A large one counts against the broker's memory until it has been sent.
    pub _permit: Option<Permit>,
}

impl From<Bytes> for Frame {
    fn from(whole: Bytes) -> Self {
        Self { pieces: vec![whole], _permit: None }
    }
}

/// The first bytes of a request. They are enough to decide whether to read the rest.
#[derive(Clone, Copy)]
pub struct Prefix {
    pub bytes: usize,
    pub key: ApiKey,
    version: i16,
}

impl Prefix {
    pub async fn read(input: &mut (impl AsyncRead + Unpin)) -> Result<Self> {
        let bytes = input.read_u32().await? as usize;
        ensure!(bytes >= KIND_BYTES, "a request of {bytes} bytes has no header");
        let (key, version) = (input.read_i16().await?, input.read_i16().await?);
        let key = ApiKey::try_from(key).map_err(|_| anyhow!("{key} is not a kind of Kafka request"))?;
        Ok(Self { bytes, key, version })
    }

    pub fn check_size(&self, max_bytes: usize) -> Result<()> {
        let Self { bytes, key, .. } = self;
        ensure!(*bytes <= max_bytes, "a {key:?} request has {bytes} bytes, and the limit is {max_bytes}");
        Ok(())
    }

    /// The caller has [checked the size](Self::check_size).
    pub async fn read_rest(self, input: &mut (impl AsyncRead + Unpin)) -> Result<Request> {
        let mut frame = BytesMut::with_capacity(self.bytes).limit(self.bytes);
        frame.put_i16(self.key as i16);
        frame.put_i16(self.version);
        while frame.has_remaining_mut() {
            if input.read_buf(&mut frame).await? == 0 {
                return Err(io::Error::from(io::ErrorKind::UnexpectedEof))
                    .context("the caller left in the middle of a request");
            }
        }
        let mut body = Metered::new(frame.into_inner().freeze());
        let mut header = RequestHeader::decode(&mut body, self.key.request_header_version(self.version))?;
        header.bound()?;
        if (self.key, self.version) == (ApiKey::OffsetCommit, 1) {
            body.rest = upgrade_offset_commit(&body.rest).context("an OffsetCommit request is malformed")?;
            header.request_api_version = 2;
        }
        Ok(Request {
            key: self.key,
            header,
            throttle_time_ms: 0,
            body: body.rest,
            budget: None,
            decoded: Mutex::default(),
            reserved: Mutex::default(),
        })
    }
}

/// A request whose body has yet to be decoded.
pub struct Request {
    pub key: ApiKey,
    pub header: RequestHeader,
    /// For how long its token is over its quota, now that this has been counted.
    pub throttle_time_ms: i32,
    body: Bytes,
    /// None before its caller has authenticated, when requests are few and small.
    budget: Option<Budget>,
    /// For its decoded form, and what its handler makes of that.
    decoded: Mutex<Option<Permit>>,
    /// For an answer that was charged before it was built.
    reserved: Mutex<Option<Permit>>,
}

impl Request {
    pub fn version(&self) -> i16 {
        self.header.request_api_version
    }

    pub fn body_bytes(&self) -> usize {
        self.body.len()
    }

    pub fn charged_to(self, budget: Budget) -> Self {
        Self { budget: Some(budget), ..self }
    }

    pub fn decode<Body: Decodable + Bounded>(&self) -> Result<Body> {
        let mut input = Metered::new(self.body.clone());
        let mut body = Body::decode(&mut input, self.version())
            .with_context(|| format!("a {:?} request is malformed, or names too many things", self.key))?;
        *self.decoded.lock() = self.charge(body.bound()?.max(input.decoded_bytes))?;
        Ok(body)
    }

    pub fn reserve_for_answer(&self, permit: Permit) {
        *self.reserved.lock() = Some(permit);
    }

    /// Counts its answer against the broker's memory until that has been sent.
    pub fn charge_for(&self, answer: Bytes) -> Result<Frame> {
        *self.decoded.lock() = None;
        let mut permit = self.reserved.lock().take();
        match &mut permit {
            Some(reserved) => reserved.shrink_to(answer.len()),
            None => permit = self.charge(answer.len())?,
        }
        Ok(Frame { _permit: permit, pieces: vec![answer] })
    }

    fn charge(&self, bytes: usize) -> Result<Option<Permit>> {
        self.budget.as_ref().map_or(Ok(None), |budget| budget.charge(self.body.len(), bytes))
    }

    /// The frame that answers it.
    pub fn answer<Body: Encodable + HeaderVersion>(&self, body: &Body) -> Result<Bytes> {
        self.answer_at(self.version(), body)
    }

    pub fn answer_at<Body: Encodable + HeaderVersion>(&self, version: i16, body: &Body) -> Result<Bytes> {
        let header = ResponseHeader::default().with_correlation_id(self.header.correlation_id);
        let bytes = header.compute_size(Body::header_version(version))? + body.compute_size(version)?;
        let mut frame = BytesMut::with_capacity(size_of::<i32>() + bytes);
        frame.put_i32(bytes.try_into()?);
        header.encode(&mut frame, Body::header_version(version))?;
        body.encode(&mut frame, version)?;
        Ok(frame.freeze())
    }
}

//! SASL PLAIN (RFC 4616), with a token as the password. The user's name is ignored.

use kafka_protocol::ResponseError;
use kafka_protocol::messages::{
    SaslAuthenticateRequest, SaslAuthenticateResponse, SaslHandshakeRequest, SaslHandshakeResponse,
};
use sennit_gateway::{Credentials, Host};

/// SCRAM cannot work, since a node holds only the hashes of tokens.
const MECHANISM: &str = "PLAIN";

pub fn shake_hands(request: SaslHandshakeRequest, version: i16) -> SaslHandshakeResponse {
    let response = SaslHandshakeResponse::default().with_mechanisms(vec![MECHANISM.into()]);
    if version == 0 {
        // The token would follow without a frame. This version is listed only because librdkafka looks for it.
        response.with_error_code(ResponseError::UnsupportedVersion.code())
    } else if request.mechanism.as_str() == MECHANISM {
        response
    } else {
        response.with_error_code(ResponseError::UnsupportedSaslMechanism.code())
    }
}

/// A node that asks for no tokens takes any password.
pub fn authenticate(
    host: &dyn Host,
    request: SaslAuthenticateRequest,
) -> (Option<Credentials>, SaslAuthenticateResponse) {
    let password = str::from_utf8(&request.auth_bytes).ok().and_then(|text| text.splitn(3, '\0').nth(2));
    let response = SaslAuthenticateResponse::default();
    match host.authenticate(password) {
        Some(credentials) => (Some(credentials), response),
        None => {
            let reason = "the password must be a token that is in force; make one with `sennit token add`";
            let code = ResponseError::SaslAuthenticationFailed.code();
            (None, response.with_error_code(code).with_error_message(Some(reason.into())))
        }
    }
}

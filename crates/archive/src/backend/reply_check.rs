//! Fails the S3 replies that the client library would take for a result, so that they are retried.

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use serde::Deserialize;

const CONFLICT_STATUS: u16 = 409;

/// The root element of a listing. The library reads any other XML document as an empty listing.
#[derive(Deserialize)]
enum Listing {
    #[serde(rename_all = "PascalCase")]
    ListBucketResult { is_truncated: Option<bool>, next_continuation_token: Option<String> },
}

#[derive(Debug)]
pub struct CheckingConnector;

impl HttpConnector for CheckingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(CheckingClient(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct CheckingClient(HttpClient);

#[async_trait]
impl HttpService for CheckingClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type=2"));
        let reply = self.0.execute(request).await?;
        // The library reports that the object exists, but nothing was written.
        if reply.status() == CONFLICT_STATUS {
            return Err(build_error("status 409: a conflicting operation is in progress".into()));
        }
        if !is_listing || !reply.status().is_success() {
            return Ok(reply);
        }
        let (head, body) = reply.into_parts();
        let body = body.bytes().await?;
        let Listing::ListBucketResult { is_truncated, next_continuation_token } =
            quick_xml::de::from_reader(&body[..])
                .map_err(|error| build_error(format!("the reply is not a listing: {error}")))?;
        if is_truncated == Some(true)
            && next_continuation_token.is_none_or(|token| token.is_empty())
        {
            return Err(build_error(
                "the listing is truncated, but has no continuation token".into(),
            ));
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

fn build_error(message: String) -> HttpError {
    HttpError::new_boxed(HttpErrorKind::Decode, message.into())
}

//! Mends the answers of S3 stores that the library would refuse or misread.

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use reqwest::StatusCode;
use reqwest::header::{CONTENT_RANGE, RANGE};

const NO_SECOND_PAGE: &str =
    "the store cuts a listing short, and gives no way to go on. It needs ListObjectsV2";

#[derive(Debug)]
pub(super) struct MendingConnector;

#[derive(Debug)]
struct Mending(HttpClient);

impl HttpConnector for MendingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = ReqwestConnector::default().connect(options)?;
        Ok(HttpClient::new(Mending(client)))
    }
}

#[async_trait]
impl HttpService for Mending {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let mut parameters = request.uri().query().unwrap_or_default().split('&');
        let is_listing = parameters.any(|it| it == "list-type=2");
        let is_ranged = request.headers().contains_key(RANGE);
        let mut response = self.0.execute(request).await?;
        if response.status() != StatusCode::OK {
            return Ok(response);
        }
        // Some stores send the right range with the wrong status. The library checks the header.
        if is_ranged && response.headers().contains_key(CONTENT_RANGE) {
            *response.status_mut() = StatusCode::PARTIAL_CONTENT;
        }
        if !is_listing {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let listing = mended_listing(&String::from_utf8_lossy(&body.bytes().await?));
        let listing = listing.map_err(|it| HttpError::new_boxed(HttpErrorKind::Decode, it.into()));
        Ok(HttpResponse::from_parts(head, listing?.into()))
    }
}

/// The library fails a whole listing for one key that is no path. It also takes the empty object by which
/// a console shows a folder for an object of that folder's name, and a listing that is cut short for all.
fn mended_listing(listing: &str) -> Result<String, &'static str> {
    if text_of(listing, "IsTruncated") == Some("true")
        && text_of(listing, "NextContinuationToken").is_none_or(str::is_empty)
    {
        return Err(NO_SECOND_PAGE);
    }
    let listing = retain(listing, "Contents", |it| {
        text_of(it, "Key").is_none_or(is_path)
    });
    Ok(retain(&listing, "CommonPrefixes", |it| {
        text_of(it, "Prefix").is_none_or(|it| is_path(it.strip_suffix('/').unwrap_or(it)))
    }))
}

/// Of the first element of that name.
fn text_of<'a>(xml: &'a str, element: &str) -> Option<&'a str> {
    let (_, rest) = xml.split_once(&format!("<{element}>"))?;
    Some(rest.split_once(&format!("</{element}>"))?.0)
}

fn retain(mut xml: &str, element: &str, is_kept: impl Fn(&str) -> bool) -> String {
    let (start, end) = (format!("<{element}>"), format!("</{element}>"));
    let mut kept = String::with_capacity(xml.len());
    while let Some(from) = xml.find(&start)
        && let Some(length) = xml[from..].find(&end)
    {
        let to = from + length + end.len();
        kept += &xml[..if is_kept(&xml[from..to]) { to } else { from }];
        xml = &xml[to..];
    }
    kept + xml
}

/// For a key as XML spells it.
fn is_path(key: &str) -> bool {
    let code = |reference: &str| {
        let (number, _) = reference.split_once(';')?;
        let code = match number.strip_prefix('x') {
            Some(hexadecimal) => u32::from_str_radix(hexadecimal, 16),
            None => number.parse(),
        };
        char::from_u32(code.ok()?)
    };
    let mut characters = key.chars().chain(key.split("&#").skip(1).filter_map(code));
    !characters.any(|it| it.is_ascii_control())
        && key
            .split('/')
            .all(|it| !["", ".", ".."].contains(&it.trim()))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn object(key: &str) -> String {
        format!("<Contents><Key>{key}</Key><Size>1</Size></Contents>")
    }

    fn folder(prefix: &str) -> String {
        format!("<CommonPrefixes><Prefix>{prefix}</Prefix></CommonPrefixes>")
    }

    #[test]
    fn only_keys_that_are_no_paths_are_left_out() {
        let kept = object("R&amp;D/a-1") + &folder("R&#38;D/db0/");
        for key in ["a//b", "a/./b", "a/..", "a/", "a\nb", "a&#x1;", "a&#13;b"] {
            let listing = format!("<L>{}{kept}{}</L>", object(key), folder(&format!("{key}/")));
            assert_eq!(mended_listing(&listing), Ok(format!("<L>{kept}</L>")));
        }
    }

    #[test]
    fn a_listing_that_cannot_be_continued_is_not_taken_for_all() {
        let cut = "<IsTruncated>true</IsTruncated>";
        assert_eq!(mended_listing(cut), Err(NO_SECOND_PAGE));
        let paged = format!("{cut}<NextContinuationToken>a</NextContinuationToken>");
        assert_eq!(mended_listing(&paged), Ok(paged.clone()));
    }

    proptest! {
        #[test]
        fn no_text_makes_it_panic_or_lose_an_earlier_object(
            rest in "(</?Contents>|</?Key>|</?CommonPrefixes>|</?Prefix>|&#x?[0-9]{0,11};?|[/.é\n]){0,12}"
        ) {
            let first = object("a/b");
            prop_assert!(mended_listing(&(first.clone() + &rest)).unwrap().starts_with(&first));
        }
    }
}

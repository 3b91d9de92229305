//! What a handler's type says of its parameters and its answer.

use std::marker::PhantomData;

use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::schema;

/// `None` if there is no JSON to describe.
type Schema = Option<fn() -> serde_json::Value>;

/// A handler's argument or result.
pub(crate) trait Part {
    const SCHEMA: Schema = None;
}

impl<T: DeserializeOwned> Part for Query<T> {
    const SCHEMA: Schema = Some(schema::of::<T>);
}
impl<T: DeserializeOwned> Part for Json<T> {
    const SCHEMA: Schema = Some(schema::of::<T>);
}
impl<T: DeserializeOwned> Part for Encoded<T> {
    const SCHEMA: Schema = Some(schema::of::<T>);
}
impl<T: Part, E> Part for Result<T, E> {
    const SCHEMA: Schema = T::SCHEMA;
}
impl<Head, T: Part> Part for (Head, T) {
    const SCHEMA: Schema = T::SCHEMA;
}
impl<T> Part for State<T> {}
impl<T> Part for Path<T> {}
impl<T> Part for Extension<T> {}
impl Part for HeaderMap {}
impl Part for Bytes {}
impl Part for Vec<u8> {}
impl Part for String {}
impl Part for &str {}
impl Part for StatusCode {}
impl Part for Response {}

/// `T` is the same as in axum's `Handler`.
#[diagnostic::on_unimplemented(
    note = "a handler names the type of its answer, and JSON is `Deserialize` too"
)]
pub(crate) trait Signature<T> {
    /// Of the query, and of the answer.
    fn schemas() -> (Schema, Schema);
}

macro_rules! signatures {
    ($(($($argument:ident)*))*) => {$(
        impl<H, Fut, M, $($argument: Part),*> Signature<(M, $($argument),*)> for H
        where
            H: FnOnce($($argument),*) -> Fut,
            Fut: Future<Output: Part>,
        {
            fn schemas() -> (Schema, Schema) {
                (None$(.or($argument::SCHEMA))*, Fut::Output::SCHEMA)
            }
        }
    )*};
}

signatures!(() (A) (A B) (A B C) (A B C D) (A B C D E));

/// JSON that was encoded beforehand, to share it or to do that on another thread.
pub(crate) struct Encoded<T>(Bytes, PhantomData<fn() -> T>);

impl<T: Serialize> Encoded<T> {
    pub fn new(value: &T) -> Self {
        Self::from_json(serde_json::to_vec(value).expect("it is plain data").into())
    }

    pub fn from_json(json: Bytes) -> Self {
        Self(json, PhantomData)
    }
}

impl<T> Clone for Encoded<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), PhantomData)
    }
}

impl<T> IntoResponse for Encoded<T> {
    fn into_response(self) -> Response {
        ([(CONTENT_TYPE, "application/json")], self.0).into_response()
    }
}

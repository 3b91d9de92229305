//! The web console's files. They hold no data: the page asks the API, with the token that it is given.

use axum::Router;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::response::Redirect;
use axum::routing::get;

/// Nothing comes from elsewhere, and the browser refuses to take any string for markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
    img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'";

macro_rules! served {
    ($name:literal, $kind:literal) => {
        (concat!("/console/", $name), $kind, include_str!($name))
    };
}

const FILES: [(&str, &str, &str); 9] = [
    ("/console", "html", include_str!("index.html")),
    served!("style.css", "css"),
    served!("main.js", "javascript"),
    served!("account.js", "javascript"),
    served!("api.js", "javascript"),
    served!("faults.js", "javascript"),
    served!("trail.js", "javascript"),
    served!("fleet.js", "javascript"),
    served!("view.js", "javascript"),
];

pub fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let mut router = Router::new().route("/console/", get(Redirect::temporary("../console")));
    for (path, kind, text) in FILES {
        let headers = [
            (CONTENT_TYPE, format!("text/{kind}; charset=utf-8")),
            (CONTENT_SECURITY_POLICY, POLICY.to_owned()),
            (X_CONTENT_TYPE_OPTIONS, "nosniff".to_owned()),
            (CACHE_CONTROL, "no-cache".to_owned()),
        ];
        router = router.route(path, get((headers, text)));
    }
    router
}

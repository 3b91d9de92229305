//! `GET /v1/openapi.json`.

use std::sync::LazyLock;

use serde_json::{Value, json};

use super::{About, Encoded, Role, table};

/// The other parts of a path are text.
const NUMBERS_IN_PATHS: [&str; 2] = ["id", "disk"];

pub(super) async fn show() -> Encoded<Value> {
    static DOCUMENT: LazyLock<Encoded<Value>> = LazyLock::new(|| Encoded::new(&document()));
    DOCUMENT.clone()
}

fn document() -> Value {
    let mut paths = json!({});
    for about in table::all().into_iter().map(|it| it.about) {
        paths[about.path][about.method.as_str().to_lowercase()] = operation(&about);
    }
    let error = json!({ "type": "object", "properties": { "error": { "type": "string" } } });
    json!({
        "openapi": "3.1.0",
        "info": {
            "title": "Candor admin API",
            "version": env!("CARGO_PKG_VERSION"),
            "description": "`x-role` is the least role that may call a route. A token for one domain may call none whose `x-scope` is `cluster`.",
        },
        "components": {
            "securitySchemes": { "token": { "type": "http", "scheme": "bearer" } },
            "responses": { "Failure": {
                "description": "400 a bad request, 401 no valid token, 403 beyond its role or domain, \
                                404 no such thing, 409 not possible as things stand, 503 try again",
                "content": content(error),
            } },
        },
        "paths": paths,
    })
}

fn content(schema: Value) -> Value {
    json!({ "application/json": { "schema": schema } })
}

fn operation(about: &About) -> Value {
    let names = about
        .path
        .split('/')
        .filter_map(|it| it.strip_prefix('{')?.strip_suffix('}'));
    let mut parameters = Vec::from_iter(names.map(|name| {
        let kind = if NUMBERS_IN_PATHS.contains(&name) {
            "integer"
        } else {
            "string"
        };
        json!({ "name": name, "in": "path", "required": true, "schema": { "type": kind } })
    }));
    for (name, schema) in about.parameters() {
        let schema = schema.pointer("/anyOf/0").unwrap_or(&schema);
        parameters.push(json!({ "name": name, "in": "query", "schema": schema }));
    }
    let words = about
        .path
        .split(|it: char| !it.is_alphanumeric())
        .filter(|it| !["", "v1"].contains(it));
    let mut operation = json!({
        "operationId": format!("{}_{}", about.method, Vec::from_iter(words).join("_")).to_lowercase(),
        "summary": about.summary,
        "x-role": about.role.name(),
        "x-scope": about.scope.name(),
        "security": if about.role == Role::Anyone { json!([]) } else { json!([{ "token": [] }]) },
        "parameters": parameters,
        "responses": {
            "2XX": { "description": "Done" },
            "default": { "$ref": "#/components/responses/Failure" },
        },
    });
    if let Some(schema) = about.body {
        operation["requestBody"]["content"] = content(schema());
    }
    if let Some(schema) = about.answer {
        operation["responses"]["2XX"]["content"] = content(schema());
    }
    operation
}

impl About {
    /// Those of the query, with their schemas.
    pub(super) fn parameters(&self) -> serde_json::Map<String, Value> {
        let fields = self
            .query
            .and_then(|it| it()["properties"].as_object().cloned());
        fields.unwrap_or_default()
    }
}

//! The operators' dashboard: a static page that polls the API.
//!
//! The page and its assets hold no data, so they need no token. Everything that it shows comes from endpoints that
//! admit operators only. Its security policy allows no other origin, no inline code and no markup built from strings.

mod activity;

use axum::Router;
use axum::response::Redirect;
use axum::routing::get;
use http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};

pub(crate) use self::activity::{RoundActivity, build_activity};

const SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
    img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

macro_rules! embed_script {
    ($name:literal) => {
        (concat!("/dashboard/", $name), "text/javascript; charset=utf-8", include_str!(concat!("assets/", $name)))
    };
}

/// Each asset's path, content type and content.
const ASSETS: &[(&str, &str, &str)] = &[
    ("/dashboard", "text/html; charset=utf-8", include_str!("assets/index.html")),
    ("/dashboard/style.css", "text/css; charset=utf-8", include_str!("assets/style.css")),
    embed_script!("api.js"),
    embed_script!("axes.js"),
    embed_script!("delta-plot.js"),
    embed_script!("diagnosis.js"),
    embed_script!("directions.js"),
    embed_script!("dom.js"),
    embed_script!("experts.js"),
    embed_script!("format.js"),
    embed_script!("history.js"),
    embed_script!("main.js"),
    embed_script!("nodes.js"),
    embed_script!("overview.js"),
    embed_script!("quality.js"),
    embed_script!("reports.js"),
    embed_script!("selection.js"),
    embed_script!("sites.js"),
    embed_script!("sources.js"),
    embed_script!("studies.js"),
    embed_script!("trends.js"),
    embed_script!("verdicts.js"),
];

pub(crate) fn build_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    // Locations are relative, so that the page also works under a proxy's path prefix.
    let router = Router::new()
        .route("/", get(async || Redirect::temporary("dashboard")))
        .route("/dashboard/", get(async || Redirect::temporary("../dashboard")));
    ASSETS.iter().fold(router, |router, &(path, content_type, content)| {
        let headers = [
            (CONTENT_TYPE, content_type),
            (CONTENT_SECURITY_POLICY, SECURITY_POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers, content)))
    })
}

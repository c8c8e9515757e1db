//! The dashboard's files.

use assay_api::web_page::{self, ConnectTo};
use axum::Router;

const INDEX: &str = include_str!("../web/index.html");
const FILES: &[(&str, &str)] = &[
    ("/dashboard", INDEX),
    ("/dashboard/", INDEX),
    ("/dashboard/logo.svg", web_page::LOGO),
    ("/dashboard/style.css", include_str!("../web/style.css")),
    ("/dashboard/main.js", include_str!("../web/main.js")),
    ("/dashboard/api.js", include_str!("../web/api.js")),
    ("/dashboard/dom.js", include_str!("../web/dom.js")),
    ("/dashboard/grid.js", include_str!("../web/grid.js")),
    ("/dashboard/lists.js", include_str!("../web/lists.js")),
    ("/dashboard/outage.js", include_str!("../web/outage.js")),
    ("/dashboard/study.js", include_str!("../web/study.js")),
    ("/dashboard/job.js", include_str!("../web/job.js")),
    ("/dashboard/timeline.js", include_str!("../web/timeline.js")),
    ("/dashboard/profile.js", include_str!("../web/profile.js")),
    ("/dashboard/taint.js", include_str!("../web/taint.js")),
    ("/dashboard/result.js", include_str!("../web/result.js")),
];

/// Serves the dashboard at `/dashboard`. It may connect to other servers, because it reads results from the notaries.
pub fn page<S: Clone + Send + Sync + 'static>() -> Router<S> {
    web_page::router(FILES, ConnectTo::Anywhere)
}

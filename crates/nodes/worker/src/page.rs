//! The worker's local web page: what the PC is doing, the limits, and a pause button.
//!
//! The page acts as the commands do, by writing to the worker's folder. [`guard`] keeps out other sites and the
//! PC's other users.

mod api;
mod guard;

use std::{collections::VecDeque, io, net::Ipv4Addr, sync::Arc};

use assay_api::web_page::{self, ConnectTo};
use axum::{Extension, middleware};
use hyper::server::conn::http1;
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use tokio::{
    net::TcpListener,
    sync::watch,
    time::{sleep, timeout},
};

use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use self::guard::{PageToken, TokenShown};
use crate::{
    folder::{StateFile, WorkerFolder, save},
    grid_info::GridInfo,
    params::{ACCEPT_RETRY, CONNECTION_TIME_MAX, EVICTION_PAUSE},
    report::StatusReport,
};

/// Any user of the PC can connect, and must not be able to use up the worker's descriptors or memory.
const CONNECTIONS_MAX: usize = 64;

const FILES: &[(&str, &str)] = &[
    ("/", include_str!("../web/index.html")),
    ("/logo.svg", web_page::LOGO),
    ("/style.css", include_str!("../web/style.css")),
    ("/main.js", include_str!("../web/main.js")),
    ("/limits.js", include_str!("../web/limits.js")),
];

/// A page that has its port, and is ready to be served.
pub struct Page {
    listener: TcpListener,
    token: PageToken,
    /// The page's address, with its token.
    pub link: String,
}

impl Page {
    /// Takes any free port on loopback, and saves the link where only the folder's owner can read it.
    pub async fn bind(folder: &WorkerFolder) -> io::Result<Self> {
        let (listener, token) = (TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?, PageToken::random());
        // A fragment is sent to no server, and appears in no Referer.
        let link = format!("http://{}/#token={token}", listener.local_addr()?);
        folder.write(StateFile::PageLink, &link)?;
        Ok(Self { listener, token, link })
    }

    /// Serves until `closing`, and then finishes the owner's requests. One of them may be why the worker stops, and a page
    /// that got no answer would say that it had lost the worker.
    pub async fn serve(
        self,
        folder: WorkerFolder,
        reports: watch::Receiver<StatusReport>,
        info: Arc<GridInfo>,
        closing: CancellationToken,
    ) {
        let api = api::router(folder, reports, info)
            .layer(middleware::from_fn_with_state(self.token, guard::authorize));
        let router = web_page::router(FILES, ConnectTo::SameOrigin).nest("/api", api);
        let router = router.layer(middleware::from_fn(guard::isolate));

        let mut connections = VecDeque::<(TokenShown, AbortOnDropHandle<_>)>::new();
        while let Some(accepted) = closing.run_until_cancelled(self.listener.accept()).await {
            let Ok((stream, _)) = accepted else {
                sleep(ACCEPT_RETRY).await;
                continue;
            };
            connections.retain(|(_, task)| !task.is_finished());
            // The owner's browser sends its request at once, so the oldest connection with no token is another user's.
            if connections.len() >= CONNECTIONS_MAX {
                let Some(oldest) = connections.iter().position(|(token, _)| !token.is_shown()) else {
                    continue;
                };
                connections.remove(oldest);
            }
            let token = TokenShown::default();
            let service = TowerToHyperService::new(router.clone().layer(Extension(token.clone())));
            let exchange =
                http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(stream), service);
            connections.push_back((
                token,
                AbortOnDropHandle::new(tokio::spawn(timeout(CONNECTION_TIME_MAX, exchange))),
            ));
            if connections.len() >= CONNECTIONS_MAX {
                sleep(EVICTION_PAUSE).await;
            }
        }
        drop(self.listener);
        connections.retain(|(token, _)| token.is_shown());
        futures::future::join_all(connections.into_iter().map(|(_, exchange)| exchange)).await;
    }
}

/// Opens the link in the user's browser.
///
/// Every user of the PC can read a program's arguments, so the browser is given a private file that leads to the link.
pub fn open_in_browser(folder: &WorkerFolder, link: &str) -> io::Result<()> {
    let file = folder.place_for_token().join("open-page.html");
    let html = format!(
        "<!doctype html><meta http-equiv=\"refresh\" content=\"0; url={link}\"><a href=\"{link}\">Open the page</a>\n"
    );
    save(&file, html.as_bytes(), false)?;
    open::that_detached(std::path::absolute(file)?)
}

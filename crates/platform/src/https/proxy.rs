//! The forward proxy that the environment selects. An invalid proxy is an error, never a direct connection.

use std::sync::atomic::{AtomicBool, Ordering};

use http::Uri;
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

/// Excludes `%`, so that credentials may be written with or without percent-encoding.
const ESCAPED_IN_CREDENTIALS: &AsciiSet = &NON_ALPHANUMERIC.remove(b'%').remove(b':');

static IS_LOOPBACK_EXEMPT: AtomicBool = AtomicBool::new(false);

pub(super) struct ProxyEnvironment {
    variable_name: &'static str,
    url: String,
    exceptions: String,
}

/// Returns the name and the trimmed value of the first variable that is not empty.
fn read_first_variable(names: &[&'static str]) -> Option<(&'static str, String)> {
    names.iter().find_map(|name| {
        let value = std::env::var_os(name)?.to_string_lossy().trim().to_owned();
        (!value.is_empty()).then_some((*name, value))
    })
}

/// Makes the transports that this process creates from now on behave as if `NO_PROXY` listed 127.0.0.1.
pub fn exempt_loopback_from_proxy() {
    IS_LOOPBACK_EXEMPT.store(true, Ordering::Relaxed);
}

/// Returns the variable that passes this process's exceptions to a child process, or `None` without a proxy.
pub fn build_no_proxy_variable() -> Option<(&'static str, String)> {
    ProxyEnvironment::read_variables().map(|proxies| ("NO_PROXY", proxies.exceptions))
}

impl ProxyEnvironment {
    /// Returns `None` if no variable names a proxy.
    pub fn read_variables() -> Option<Self> {
        let (variable_name, mut url) = read_first_variable(&["HTTPS_PROXY", "https_proxy", "ALL_PROXY", "all_proxy"])?;
        let (scheme, remainder) = url.split_once("://").unwrap_or(("http", &url));
        if let Some((credentials, address)) = remainder.rsplit_once('@') {
            url = format!("{scheme}://{}@{address}", utf8_percent_encode(credentials, ESCAPED_IN_CREDENTIALS));
        }
        let (_, mut exceptions) = read_first_variable(&["NO_PROXY", "no_proxy"]).unwrap_or_default();
        // Other programs accept `*` only as the whole value.
        if IS_LOOPBACK_EXEMPT.load(Ordering::Relaxed) && exceptions != "*" {
            exceptions += if exceptions.is_empty() { "127.0.0.1" } else { ",127.0.0.1" };
        }
        Some(Self { variable_name, url, exceptions })
    }

    /// Returns `None` if `NO_PROXY` lists `destination`. The error omits the URL, which may hold a password.
    pub fn select_proxy(&self, destination: &Uri) -> Result<Option<Intercept>, String> {
        let port_suffix = format!(":{}", destination.port_u16().unwrap_or(443));
        let hosts = (self.exceptions.split([',', ' ']))
            .map(|entry| entry.strip_suffix(&port_suffix).unwrap_or(entry).trim_matches(['[', ']']));
        let hosts = Vec::from_iter(hosts).join(",");
        let intercept = |url: &str| Matcher::builder().https(url).no(&hosts).build_lossy().intercept(destination);
        // The matcher also returns `None` for an invalid URL, so the exceptions are tested with a valid one.
        if intercept("http://proxy.invalid").is_none() {
            return Ok(None);
        }
        let is_valid = |uri: &Uri| {
            let has_valid_port =
                uri.port().is_some() || uri.authority().is_some_and(|address| address == address.host());
            uri.scheme_str() == Some("http") && has_valid_port
        };
        let proxy = intercept(&self.url).filter(|proxy| is_valid(proxy.uri()));
        proxy
            .map(Some)
            .ok_or_else(|| format!("{} does not have the form http://[user:password@]host:port", self.variable_name))
    }
}

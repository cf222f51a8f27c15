//! Proxy selection. The file has one test, because it changes the environment of its process.

mod common;

use common::{Authority, build_request, start_server};
use moefed_platform::{HttpsOptions, HttpsTransport, Transport, TransportError};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

#[test]
fn proxy_environment_is_honoured_only_when_requested() {
    let proxy = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let set_variable = |name: &str, value: &str| {
        // SAFETY: this is the only test of the process, and its runtime has one thread.
        unsafe { std::env::set_var(name, value) }
    };
    set_variable("HTTPS_PROXY", &format!(r"http://CORP\user:p@ss/word%21@{} ", proxy.local_addr().unwrap()));
    set_variable("NO_PROXY", "");
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let authority = Authority::create();
        let (server, _) = start_server(authority.issue_server_tls(3000)).await;
        proxy.set_nonblocking(true).unwrap();
        let proxy = TcpListener::from_std(proxy).unwrap();
        // Serves one tunnel and refuses all later ones.
        let tunnel = tokio::spawn(async move {
            let mut client = BufReader::new(proxy.accept().await.unwrap().0);
            let mut header = String::new();
            while !header.ends_with("\r\n\r\n") {
                client.read_line(&mut header).await.unwrap();
            }
            client.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await.unwrap();
            let mut upstream = TcpStream::connect(server).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut client, &mut upstream).await });
            tokio::spawn(async move { while proxy.accept().await.is_ok() {} });
            header
        });
        let send_request = async |use_proxy_environment| {
            let options = HttpsOptions { use_proxy_environment, ..authority.build_options() };
            HttpsTransport::new(options).unwrap().send(build_request(server, "/echo", "body")).await
        };
        assert_eq!(send_request(true).await.unwrap().body(), "body");
        assert!(tunnel.is_finished());
        let header = tunnel.await.unwrap();
        assert!(
            header.starts_with(&format!("CONNECT {server} ")) && header.contains("Basic Q09SUFx1c2VyOnBAc3Mvd29yZCE=")
        );

        let error = send_request(true).await.unwrap_err();
        assert!(matches!(&error, TransportError::Proxy(message) if !message.contains("word")), "{error}");
        send_request(false).await.unwrap();
        for invalid_url in ["http://user:secret@127.0.0.1:port", "ftp://127.0.0.1:1", "http://", "two words"] {
            set_variable("HTTPS_PROXY", invalid_url);
            let message = send_request(true).await.unwrap_err().to_string();
            assert!(message.contains("HTTPS_PROXY does not have the form") && !message.contains("secret"), "{message}");
        }
        set_variable("NO_PROXY", "127.0.0.1:1");
        send_request(true).await.unwrap_err();
        for exceptions in ["example.org, 127.0.0.1", &server.to_string()] {
            set_variable("NO_PROXY", exceptions);
            send_request(true).await.unwrap();
        }
    });
}

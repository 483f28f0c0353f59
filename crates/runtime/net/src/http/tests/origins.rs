//! What web pages are told over HTTP/2. The tests of the `becalm` command cover HTTP/1.1.

use super::http2::rig;
use super::*;

async fn converse(address: SocketAddr, listed: String) {
    let socket = tokio::net::TcpStream::connect(address).await.unwrap();
    let (client, connection) = h2::client::handshake(socket).await.unwrap();
    tokio::spawn(connection);
    let (listed, long) = (listed.as_str(), "x".repeat(parse::MAX_HEAD));
    for (method, headers, status, allowed) in [
        ("POST", &[("origin", listed)][..], 200, Some(listed)),
        ("OPTIONS", &[("origin", listed)], 204, Some(listed)),
        ("POST", &[("authorization", &long), ("origin", listed)], 431, Some("*")),
        ("POST", &[("origin", "https://other.example")], 403, None),
        ("POST", &[("origin", "https://other.example"), ("origin", listed)], 403, None),
        ("POST", &[], 200, None),
    ] {
        let request = http::Request::builder().method(method).uri("http://localhost/a");
        let request = headers.iter().fold(request, |request, &(name, value)| request.header(name, value));
        let mut client = client.clone().ready().await.unwrap();
        let response = client.send_request(request.body(()).unwrap(), true).unwrap().0.await.unwrap();
        let header = |name| response.headers().get(name).map(|it| it.to_str().unwrap());
        assert_eq!((response.status().as_u16(), header("access-control-allow-origin")), (status, allowed));
        assert_eq!(header("access-control-allow-methods").is_some(), method == "OPTIONS");
    }
}

#[test]
fn only_a_listed_page_is_served_and_may_read_its_answers() {
    let (rig, listed) = (rig(), format!("https://{}example", "long.".repeat(40)));
    let mut rig = Rig { server: rig.server.open_to(Origins::new(&[listed.parse().unwrap()])), ..rig };
    let address = rig.server.listener.local_addr().unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap();
    let client = std::thread::spawn(move || runtime.block_on(converse(address, listed)));
    rig.run_until(|_| client.is_finished());
    client.join().unwrap();
}

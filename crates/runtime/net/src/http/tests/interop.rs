//! The server against a client of HTTP/2 that others wrote, which compresses its headers and insists on its windows.

use super::http2::rig;
use super::*;

/// Returns the status and the body of the response.
async fn echo(client: h2::client::SendRequest<bytes::Bytes>, target: String, body: String) -> (u16, Vec<u8>) {
    let request = http::Request::post(format!("http://localhost{target}")).header("x-target", &target).body(());
    let (response, mut upload) = client.ready().await.unwrap().send_request(request.unwrap(), false).unwrap();
    upload.send_data(body.into(), true).unwrap();
    let (head, mut download) = response.await.unwrap().into_parts();
    let mut received = Vec::new();
    while let Some(piece) = download.data().await.transpose().unwrap() {
        download.flow_control().release_capacity(piece.len()).unwrap();
        received.extend(piece);
    }
    (head.status.as_u16(), received)
}

async fn converse(address: SocketAddr, window: u32, table_size: u32) {
    let socket = tokio::net::TcpStream::connect(address).await.unwrap();
    socket.set_nodelay(true).unwrap();
    let mut builder = h2::client::Builder::new();
    let (client, connection) =
        builder.initial_window_size(window).header_table_size(table_size).handshake(socket).await.unwrap();
    tokio::spawn(connection);
    // In all this is more than the connection's first window, and some bodies are more than a stream's.
    let check = |n: usize| {
        let (target, body) = (format!("/{n}?{}", "~Z".repeat(n % 50)), "x".repeat(n * n * 4));
        let expected = format!("POST {target} {}", if body.len() > MAX_BODY { "(too large)" } else { &body });
        let answer = echo(client.clone(), target, body);
        tokio::spawn(async move { assert!(answer.await == (200, expected.into_bytes())) })
    };
    for task in Vec::from_iter((0..160).map(check)) {
        task.await.unwrap();
    }
}

#[test]
fn another_implementation_is_understood_and_finds_no_fault() {
    for (window, table_size) in [(65_535, 4096), (5000, 0)] {
        let mut rig = rig();
        let address = rig.server.listener.local_addr().unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap();
        let client = std::thread::spawn(move || runtime.block_on(converse(address, window, table_size)));
        rig.run_until(|_| client.is_finished());
        client.join().unwrap();
    }
}

"""Behind the configuration that `becalm balancer` writes, a browser with six live reads open can make no other request to the service.

Steps: a page in Chromium opens six EventSources through HAProxy, over HTTPS, and then makes a plain read.
Expected: the read is answered. HAProxy offers only HTTP/1.1, of which a browser opens six connections to a host.
Promise: P65, requests mean the same over HTTP/1.1 and HTTP/2; P380, a listed page can call the service.
--control: the page opens five."""

import http.server
import os
import signal
import subprocess
import threading
import time

from _clients import CONTROL, Up, bug, main, need, ok, until
from _rig import NET, PORT

PROGRAM = 'role Page by page: Text, replicas 3\nstate fans at Page: Set<Text>\nrequest likes(page: Text) = GET "/pages/{page}" live\nlikes |> read fans[page] as all |> reply so far { all }\n'
HOST, BALANCER, SITE = f"{NET}.1", PORT + 95, PORT + 96
PAGE = f"""<script>const url = 'https://{HOST}:{BALANCER}/pages/';
const watch = (_, n) => new Promise(done => new EventSource(url + n).onmessage = done);
Promise.all(Array.from({{ length: {5 if CONTROL else 6} }}, watch))
  .then(() => fetch('/watching')).then(() => fetch(url + 'other')).then(() => fetch('/answered'));</script>"""
told = []


class Site(http.server.BaseHTTPRequestHandler):
    def log_message(*_):
        pass

    def do_GET(self):
        told.append(self.path)
        self.send_response(200)
        self.send_header("content-type", "text/html")
        self.end_headers()
        self.wfile.write(PAGE.encode())


def test():
    with Up() as it:
        it.start(PROGRAM, "--allow-origin", f"http://{HOST}:{SITE}")
        certify = "openssl req -x509 -newkey rsa:2048 -nodes -keyout key -out site.pem -subj /CN=site && cat key >> site.pem"
        subprocess.run(certify, shell=True, cwd=it.dir, capture_output=True, check=True)
        it.must("balancer", "d", "--listen", f"{HOST}:{BALANCER}", "--certificate", "site.pem")
        threading.Thread(target=http.server.ThreadingHTTPServer((HOST, SITE), Site).serve_forever, daemon=True).start()
        browser = "chromium --headless --no-sandbox --ignore-certificate-errors --disable-background-networking --no-proxy-server"
        browser += f" --remote-debugging-port=0 --user-data-dir=browser http://{HOST}:{SITE}/"
        only_this_host = f"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE {HOST}"
        started = []
        try:
            for words in ["haproxy", "-db", "-f", "haproxy.cfg"], [*browser.split(), only_this_host]:
                started.append(subprocess.Popen(words, cwd=it.dir, stderr=subprocess.DEVNULL, start_new_session=True))
                time.sleep(2)
            need(until(lambda: "/watching" in told, 90), "the page has not opened its streams")
            is_answered = until(lambda: "/answered" in told, 30)
        finally:
            for process in started:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()
        if not is_answered:
            bug("with six live reads open, the page's read got no answer in 30 s")
        ok("the read was answered")


main(test)

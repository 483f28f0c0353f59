"""A small S3 on loopback, after the API reference of PutObject, GetObject, DeleteObject(s) and ListObjectsV2, and a shop to back up."""

import email.utils
import hashlib
import http.server
import os
import re
import socket
import sys
import threading
import time
import traceback
import urllib.parse
from xml.sax.saxutils import escape, unescape

from rig import NET, PORT, Rig

CONTROL = "--control" in sys.argv


class S3(http.server.ThreadingHTTPServer):
    """`fault(method, key)` may give a status and a code to answer with. `rate` is the bytes a second of one link that all share."""

    daemon_threads, request_queue_size = True, 128

    def __init__(self):
        self.objects, self.log, self.fault, self.rate, self.page, self.empty_pages = (
            {},
            [],
            lambda *_: None,
            None,
            1000,
            False,
        )
        self.free_at, self.link, self.asking, s3 = 0, threading.Lock(), threading.local(), self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def log_message(*_):
                pass

            def answer(self, status, body=b"", **headers):
                s3.log.append((time.time(), self.command, self.key, status))
                self.send_response(status)
                self.send_header("content-length", len(body))
                for name, value in headers.items():
                    self.send_header(name.replace("_", "-"), value)
                self.end_headers()
                for at in range(0, len(body), 16384):
                    s3.cross(len(body[at : at + 16384]))
                    self.wfile.write(body[at : at + 16384])

            def fail(self, status, code):
                self.answer(status, f"<Error><Code>{code}</Code></Error>".encode())

            def serve(self):
                url = urllib.parse.urlsplit(self.path)
                query = dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True))
                self.key = key = urllib.parse.unquote(url.path[1:].partition("/")[2])
                body, length = bytearray(), int(self.headers.get("content-length", 0))
                while len(body) < length:
                    part = self.rfile.read(min(16384, length - len(body)))
                    if not part:
                        self.close_connection = True
                        return
                    s3.cross(len(part))
                    body += part
                s3.asking.access_key = re.search("Credential=([^/]*)", self.headers["authorization"])[1]
                if fault := s3.fault("LIST" if "list-type" in query else self.command, key):
                    return self.fail(*fault)
                if "list-type" in query:
                    return self.answer(200, s3.listing(query))
                if "delete" in query:
                    keys = re.findall("<Key>(.*?)</Key>", body.decode())
                    [s3.objects.pop(unescape(k), None) for k in keys]
                    return self.answer(
                        200,
                        (
                            "<DeleteResult>"
                            + "".join(f"<Deleted><Key>{k}</Key></Deleted>" for k in keys)
                            + "</DeleteResult>"
                        ).encode(),
                    )
                if self.command == "PUT":
                    return self.answer(200, etag=s3.put(key, bytes(body)))
                if self.command == "DELETE":
                    s3.objects.pop(key, None)
                    return self.answer(204)
                if key not in s3.objects:
                    return self.fail(404, "NoSuchKey")
                data, at, etag = s3.objects[key]
                headers = dict(etag=etag, last_modified=email.utils.formatdate(at, usegmt=True))
                if span := re.fullmatch(r"bytes=(\d+)-(\d*)", self.headers.get("range", "")):
                    first, last = int(span[1]), int(span[2] or len(data) - 1)
                    return self.answer(
                        206, data[first : last + 1], content_range=f"bytes {first}-{last}/{len(data)}", **headers
                    )
                self.answer(200, data, **headers)

            do_GET = do_PUT = do_POST = do_DELETE = serve

        super().__init__((f"{NET}.1", PORT + 95), Handler)
        threading.Thread(target=self.serve_forever, daemon=True).start()
        for name in [n for n in os.environ if n.startswith("AWS_") or n.lower().endswith("_proxy")]:
            del os.environ[name]
        os.environ.update(
            AWS_ENDPOINT_URL=f"http://{NET}.1:{PORT + 95}",
            AWS_ALLOW_HTTP="true",
            AWS_ACCESS_KEY_ID="made-up",
            AWS_SECRET_ACCESS_KEY="made-up",
        )

    def server_bind(self):
        """With loopback's own segments and buffers, most of an upload would leave its sender at once."""
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        super().server_bind()

    def handle_error(*_):
        pass

    def put(self, key, data):
        self.objects[key] = (data, time.time(), f'"{hashlib.md5(data).hexdigest()}"')
        return self.objects[key][2]

    def cross(self, count):
        if not self.rate:
            return
        with self.link:
            self.free_at = until = max(self.free_at, time.time() - 0.05) + count / self.rate
        time.sleep(max(0, until - time.time()))

    def listing(self, query):
        token = query.get("continuation-token", "e")
        after = bytes.fromhex(token[1:]).decode()
        rest = sorted(
            (k, v) for k, v in list(self.objects.items()) if k.startswith(query.get("prefix", "")) and k > after
        )
        page = [] if self.empty_pages and token[0] == "e" else rest[: self.page]
        following = "e" + page[-1][0].encode().hex() if page else "f" + token[1:]
        more = (
            f"<IsTruncated>true</IsTruncated><NextContinuationToken>{following}</NextContinuationToken>"
            if len(page) < len(rest)
            else "<IsTruncated>false</IsTruncated>"
        )

        def entry(k, data, at, etag):
            return (
                f"<Contents><Key>{escape(k)}</Key><LastModified>{time.strftime('%Y-%m-%dT%H:%M:%S.000Z', time.gmtime(at))}"
                f"</LastModified><ETag>{etag}</ETag><Size>{len(data)}</Size></Contents>"
            )

        return f"<ListBucketResult>{more}{''.join(entry(k, *v) for k, v in page)}</ListBucketResult>".encode()


def shop(**options):
    return Rig(open("examples/quillmart/quillmart.calm").read(), secrets=("admin_token", "payments_key"), **options)


def fill(rig, carts, name="cart"):
    for n in range(carts):
        answer = rig.ask("POST", f"/carts/{name}-{n}/lines", {"id": "line", "sku": "pen", "qty": 1})
        assert isinstance(answer, dict), f"an add got {answer}"


def last_words(result, count=300):
    return " ".join((result.stdout + result.stderr).split())[-count:]


def judge(case):
    """`case` gives whether the bug showed, and what to say."""
    try:
        is_bug, words = case()
    except Exception as error:
        traceback.print_exc()
        print("unknown:", " ".join(str(error).split())[:300])
        sys.exit(2)
    print(("BUG: " if is_bug else "ok: ") + words)
    sys.exit(int(is_bug))

"""A loopback server that speaks HTTP and a subset of S3."""

import hashlib
import http.server
import threading
import urllib.parse


def compute_etag(body):
    return f'"{hashlib.md5(body).hexdigest()}"'


class ObjectHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *arguments):
        pass

    def send_body(self, status, body=b"", headers=()):
        self.send_response(status)
        for name, value in {"Content-Length": str(len(body)), **dict(headers)}.items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)
        return True

    def do_GET(self):
        self.server.requests.append((self.command, self.path))
        if self.server.intercept_request(self):
            return
        url = urllib.parse.urlsplit(self.path)
        key, query = urllib.parse.unquote(url.path)[1:], dict(urllib.parse.parse_qsl(url.query))
        if "list-type" in query:
            return self.send_listing(key.strip("/"), query.get("prefix", ""), query.get("delimiter"))
        if (body := self.server.objects.get(key)) is None:
            if any(name.startswith(key + "/") for name in self.server.objects) and "/" not in key:
                return self.send_body(200)
            return self.send_body(404, b"<Error><Code>NoSuchKey</Code><Message>absent</Message></Error>")
        headers = {"ETag": compute_etag(body), "Last-Modified": "Thu, 01 Jan 2026 00:00:00 GMT"}
        headers["Content-Type"] = "text/html" if key.endswith("/") else "application/octet-stream"
        if byte_range := self.headers.get("Range"):
            first, last = byte_range.removeprefix("bytes=").split("-")
            start = int(first) if first else max(0, len(body) - int(last))
            stop = min(int(last) + 1, len(body)) if first and last else len(body)
            headers["Content-Range"] = f"bytes {start}-{stop - 1}/{len(body)}"
            return self.send_body(206, body[start:stop], headers)
        self.send_body(200, body, headers)

    do_HEAD = do_GET

    def do_PUT(self):
        self.server.requests.append((self.command, self.path))
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.objects[urllib.parse.unquote(self.path.partition("?")[0])[1:]] = body
        self.send_body(200, headers={"ETag": compute_etag(body)})

    def send_listing(self, bucket, prefix, delimiter):
        entries = {}
        for name, body in sorted(self.server.objects.items()):
            if name.startswith(f"{bucket}/{prefix}"):
                key = name.partition("/")[2]
                child, separator, _ = key[len(prefix) :].partition("/")
                if delimiter and separator:
                    entries[child] = f"<CommonPrefixes><Prefix>{prefix}{child}/</Prefix></CommonPrefixes>"
                else:
                    entries[key] = (
                        f"<Contents><Key>{key}</Key><Size>{len(body)}</Size><ETag>{compute_etag(body)}</ETag>"
                        "<LastModified>2026-01-01T00:00:00.000Z</LastModified></Contents>"
                    )
        text = (
            f"<IsTruncated>false</IsTruncated><KeyCount>{len(entries)}</KeyCount>{''.join(entries.values())}"
        )
        self.send_body(200, f"<ListBucketResult>{text}</ListBucketResult>".encode())


class ObjectServer(http.server.ThreadingHTTPServer):
    """Serves `objects`, keyed by "bucket/key". `intercept_request(handler)` returns True if it answered."""

    request_queue_size = 512

    def __init__(self, objects):
        super().__init__(("127.0.0.1", 0), ObjectHandler)
        self.objects, self.requests, self.intercept_request = objects, [], lambda handler: False
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, request, client_address):
        pass

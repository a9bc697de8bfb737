"""An S3 server on a script's own loopback, behind a relay that the script can hold up."""

import contextlib
import http.client
import http.server
import os
import shutil
import subprocess
import sys
import threading

import botocore.session

from verdict import wait_until

HOST = "127.0.0.1"


class Relay(http.server.BaseHTTPRequestHandler):
    """Passes requests on to MinIO. `before` may block, or answer by itself and return true."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    before = staticmethod(lambda request: False)

    def relay(self):
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        with contextlib.suppress(OSError):
            if not Relay.before(self):
                self.answer(*self.ask())

    def ask(self):
        with contextlib.closing(http.client.HTTPConnection(HOST, 9000)) as minio:
            minio.request(self.command, self.path, self.body, self.headers)
            reply = minio.getresponse()
            return reply.status, reply.getheaders(), reply.read()

    def answer(self, status, headers, body):
        self.send_response_only(status)
        for name, value in headers:
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_PUT = do_POST = do_DELETE = relay


def start_bucket(folder):
    """Makes s3://ads on loopback, and gives a client that goes past the relay."""
    keys = {"aws_access_key_id": "tester", "aws_secret_access_key": "not-a-secret"}
    os.environ.update({name.upper(): value for name, value in keys.items()})
    os.environ.update(AWS_ENDPOINT_URL=f"http://{HOST}:9001", AWS_REGION="us-east-1", no_proxy=HOST)
    os.environ.update(AWS_CONFIG_FILE=os.devnull, AWS_SHARED_CREDENTIALS_FILE=os.devnull)
    os.environ.update(AWS_EC2_METADATA_DISABLED="true")
    minio = shutil.which("minio", path=f"{sys.prefix}/minio/bin:{os.environ['PATH']}")
    settings = {"MINIO_ROOT_USER": "tester", "MINIO_ROOT_PASSWORD": "not-a-secret"}
    settings |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "HOME": str(folder)}
    command = [minio, "server", "--quiet", "--address", f"{HOST}:9000", f"{folder}/minio"]
    subprocess.Popen(command, env=settings, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    client = botocore.session.Session().create_client(
        "s3", "us-east-1", endpoint_url=f"http://{HOST}:9000", **keys
    )

    def is_made():
        with contextlib.suppress(Exception):
            return client.create_bucket(Bucket="ads")

    wait_until(is_made, "MinIO did not start")
    http.server.ThreadingHTTPServer.request_queue_size = 128
    relay = http.server.ThreadingHTTPServer((HOST, 9001), Relay)
    threading.Thread(target=relay.serve_forever, daemon=True).start()
    return client

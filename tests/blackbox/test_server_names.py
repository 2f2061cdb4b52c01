"""A command names the server that it calls, since a front may pick its certificate by that."""

import contextlib
import socket
import ssl
import threading

import pytest
from product import corvane


@pytest.mark.parametrize("host, named", [("localhost", "localhost"), ("127.0.0.1", None)])
def test_a_command_gives_a_name_in_its_handshake_but_not_an_address(tmp_path, host, named):
    assert corvane("key", "tls", host, "--out", tmp_path).returncode == 0
    context, asked = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), []
    context.load_cert_chain(tmp_path / "machine.crt", tmp_path / "machine.key")
    context.sni_callback = lambda _connection, name, _context: asked.append(name)

    def serve():
        with contextlib.suppress(OSError):
            while True:
                with contextlib.suppress(ssl.SSLError), context.wrap_socket(listener.accept()[0], server_side=True) as connection:
                    connection.recv(4096)
                    connection.sendall(b"HTTP/1.1 404 Not Found\r\ncontent-length: 0\r\n\r\n")

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, daemon=True).start()
        corvane("route", "list", "--controller", f"https://{host}:{listener.getsockname()[1]}", "--ca", tmp_path / "authority.crt")
    assert set(asked) == {named}

"""A minimal client of PostgreSQL's wire protocol. It connects to PGHOST:PGPORT with PGPASSWORD."""
import base64
import hashlib
import hmac
import os
import socket
import struct


class Result:
    def __init__(self):
        self.column_names, self.rows, self.tags, self.sqlstate, self.message = [], [], [], None, None


class Connection:
    def __init__(self):
        self.socket = socket.create_connection((os.environ["PGHOST"], int(os.environ["PGPORT"])), timeout=100)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader = self.socket.makefile("rb")
        body = struct.pack("!i", 196608) + b"user\0user\0database\0user\0\0"
        self.socket.sendall(struct.pack("!i", len(body) + 4) + body)
        self.authenticate()
        assert self.read_result().sqlstate is None

    def send_message(self, kind, body=b""):
        self.socket.sendall(kind + struct.pack("!i", len(body) + 4) + body)

    def read_message(self):
        kind, length = struct.unpack("!ci", self.reader.read(5))
        return kind, self.reader.read(length - 4)

    def authenticate(self):
        self.read_message()
        client_first = b"n=,r=" + base64.b64encode(os.urandom(18))
        self.send_message(b"p", b"SCRAM-SHA-256\0" + struct.pack("!i", len(client_first) + 3) + b"n,," + client_first)
        server_first = self.read_message()[1][4:]
        fields = dict(field.split(b"=", 1) for field in server_first.split(b","))
        password = os.environ["PGPASSWORD"].encode()
        salted = hashlib.pbkdf2_hmac("sha256", password, base64.b64decode(fields[b"s"]), int(fields[b"i"]))
        client_key = hmac.digest(salted, b"Client Key", "sha256")
        client_final = b"c=biws,r=" + fields[b"r"]
        transcript = b",".join([client_first, server_first, client_final])
        signature = hmac.digest(hashlib.sha256(client_key).digest(), transcript, "sha256")
        proof = bytes(left ^ right for left, right in zip(client_key, signature))
        self.send_message(b"p", client_final + b",p=" + base64.b64encode(proof))

    def read_result(self):
        """Reads messages up to ReadyForQuery."""
        result = Result()
        while True:
            kind, body = self.read_message()
            if kind == b"Z":
                return result
            if kind == b"K":
                self.cancellation_key = body
            elif kind == b"C":
                result.tags.append(body[:-1].decode())
            elif kind == b"E":
                fields = {field[:1]: field[1:].decode() for field in body.split(b"\0") if field}
                result.sqlstate, result.message = fields[b"C"], fields[b"M"]
            elif kind == b"T":
                result.column_names, offset = [], 2
                while offset < len(body):
                    end = body.index(b"\0", offset)
                    result.column_names.append(body[offset:end].decode())
                    offset = end + 19
            elif kind == b"D":
                row, offset = [], 2
                while offset < len(body):
                    (length,) = struct.unpack_from("!i", body, offset)
                    row.append(None if length < 0 else body[offset + 4 : offset + 4 + length].decode())
                    offset += 4 + max(length, 0)
                result.rows.append(row)

    def run_query(self, sql):
        """Runs sql with the simple query protocol."""
        self.send_message(b"Q", sql.encode() + b"\0")
        return self.read_result()

    def send_statement(self, sql, parameters=(), row_limit=0):
        """Sends Parse, Bind, Describe and Execute. The parameters are untyped and in text format."""
        values = b"".join(struct.pack("!i", len(value.encode())) + value.encode() for value in parameters)
        self.send_message(b"P", b"\0" + sql.encode() + b"\0\0\0")
        self.send_message(b"B", b"\0\0\0\0" + struct.pack("!h", len(parameters)) + values + b"\0\0")
        self.send_message(b"D", b"P\0")
        self.send_message(b"E", b"\0" + struct.pack("!i", row_limit))

    def execute_statement(self, sql, parameters=(), row_limit=0):
        """Runs sql with the extended query protocol. A row_limit of 0 means all rows."""
        self.send_statement(sql, parameters, row_limit)
        self.send_message(b"S")
        return self.read_result()

    def send_cancel_request(self):
        with socket.create_connection(self.socket.getpeername()) as cancel_socket:
            cancel_socket.sendall(struct.pack("!ii", 16, 80877102) + self.cancellation_key)
            cancel_socket.recv(1)

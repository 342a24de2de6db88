"""Runs the shell of `anabranch sql` on a pseudo-terminal."""
import os
import pty
import select
import time


class Shell:
    def __init__(self, binary, clone):
        self.process_id, self.terminal = pty.fork()
        if self.process_id == 0:
            os.execve(binary, [binary, "-C", clone, "sql", "--color", "never"], {**os.environ, "TERM": "xterm"})
        assert self.wait_for_output("main> ")

    def send_keys(self, text):
        os.write(self.terminal, text.encode())

    def wait_for_output(self, expected, timeout_s=20):
        """Returns whether the shell prints expected within timeout_s."""
        output, deadline = b"", time.monotonic() + timeout_s
        while expected.encode() not in output:
            if not select.select([self.terminal], [], [], max(0, deadline - time.monotonic()))[0]:
                return False
            output += os.read(self.terminal, 1)
        return True

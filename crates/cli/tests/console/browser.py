"""A headless Chromium, driven over its DevTools pipe. It needs only Python's standard library."""

import base64
import json
import os
import select
import shutil
import signal
import subprocess
import time

# Only a hang is meant to reach this. Nothing here depends on how fast the machine is.
PATIENCE_S = 180

FLAGS = """--headless --remote-debugging-pipe --disable-gpu --disable-quic --disable-dev-shm-usage --no-first-run
--disable-background-networking --disable-component-update --disable-sync --no-proxy-server --hide-scrollbars
--ignore-certificate-errors""".split()


class Browser:
    """One tab. In it, evil.example is this machine, as it would be after DNS rebinding."""

    def __init__(self, folder):
        (theirs_in, self.requests), (self.answers, theirs_out) = os.pipe(), os.pipe()
        flags = [*FLAGS, f"--user-data-dir={folder}/profile", "--host-resolver-rules=MAP evil.example 127.0.0.1"]
        if os.geteuid() == 0:
            flags.append("--no-sandbox")
        program = shutil.which(os.environ.get("CHROMIUM", "chromium"))
        # Chromium expects the pipe as descriptors 3 and 4.
        with open(f"{folder}/chromium.log", "w") as log:
            self.process = subprocess.Popen(
                ["sh", "-c", 'exec "$@" 3<&0 4>&1 </dev/null >&2', "sh", program, *flags],
                stdin=theirs_in, stdout=theirs_out, stderr=log, start_new_session=True,
            )
        os.close(theirs_in)
        os.close(theirs_out)
        self.buffer, self.last_id, self.session, self.events = b"", 0, None, []
        target = self.call("Target.createTarget", url="about:blank")["targetId"]
        self.session = self.call("Target.attachToTarget", targetId=target, flatten=True)["sessionId"]
        for domain in ["Runtime", "Log", "Network"]:
            self.call(f"{domain}.enable")
        self.call("Emulation.setFocusEmulationEnabled", enabled=True)
        self.resize(1400, 900)

    def close(self):
        os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()

    def call(self, method, **params):
        self.last_id += 1
        session = {"sessionId": self.session} if self.session else {}
        request = {"id": self.last_id, "method": method, "params": params, **session}
        os.write(self.requests, json.dumps(request).encode() + b"\0")
        while (message := self.receive()).get("id") != self.last_id:
            self.events.append(message)
        if "error" in message:
            raise RuntimeError(f"{method}: {message['error']}")
        return message["result"]

    def receive(self):
        while b"\0" not in self.buffer:
            assert select.select([self.answers], [], [], PATIENCE_S)[0], "Chromium has hung"
            chunk = os.read(self.answers, 1 << 20)
            assert chunk, "Chromium has exited"
            self.buffer += chunk
        message, self.buffer = self.buffer.split(b"\0", 1)
        return json.loads(message)

    def resize(self, width, height):
        self.call("Emulation.setDeviceMetricsOverride", width=width, height=height, deviceScaleFactor=1, mobile=False)

    def open(self, url):
        self.call("Page.navigate", url=url)
        self.until(f"location.href === {json.dumps(url)} && document.readyState === 'complete'")

    def run(self, expression):
        answer = self.call("Runtime.evaluate", expression=expression, awaitPromise=True, returnByValue=True)
        if "exceptionDetails" in answer:
            raise RuntimeError(f"{expression}: {answer['result'].get('description')}")
        return answer["result"].get("value")

    def until(self, expression):
        """Waits for it to be true. It may throw meanwhile, as when an element or the page is not there yet."""
        deadline = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:
            try:
                if self.run(f"Boolean({expression})"):
                    return
            except RuntimeError:
                pass
            time.sleep(0.1)
        raise AssertionError(f"never true: {expression}\nThe page says:\n{self.run('document.body.innerText')}")

    def until_shown(self, selector, text=""):
        found = f"[...document.querySelectorAll({json.dumps(selector)})]"
        self.until(f"{found}.some(it => it.checkVisibility() && it.textContent.includes({json.dumps(text)}))")

    def click(self, selector):
        """Waits until it can be clicked, and clicks it in the same step, since the page keeps changing."""
        click = "it.checkVisibility() && !it.disabled && [it.dispatchEvent(new MouseEvent('click', {bubbles: true}))]"
        self.until(f"(it => {click})(document.querySelector({json.dumps(selector)}))")

    def type(self, selector, text):
        self.until_shown(selector)
        self.run(f"document.querySelector({json.dumps(selector)}).value = {json.dumps(text)}")

    def screenshot(self, path):
        with open(path, "wb") as file:
            file.write(base64.b64decode(self.call("Page.captureScreenshot")["data"]))

    def take_events(self, method):
        taken = [event["params"] for event in self.events if event.get("method") == method]
        self.events = [event for event in self.events if event.get("method") != method]
        return taken

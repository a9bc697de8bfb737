"""The dashboard, in a real browser."""

import json
import platform
import time

import pytest
from selenium import webdriver
from selenium.webdriver.common.by import By
from selenium.webdriver.support.ui import Select, WebDriverWait

import paceline

MARKUP = '<img id="injected" src=x onerror="document.title=1">'


class Page:
    def __init__(self, browser, cluster):
        self.browser = browser
        self.login = json.loads(cluster.run("dashboard", "--json"))
        browser.get(self.login["urls"][0])

    def element(self, name):
        return self.browser.find_element(By.ID, name)

    def texts(self, selector):
        script = "return [...document.querySelectorAll(arguments[0])].map((e) => e.textContent)"
        return self.browser.execute_script(script, selector)

    def until(self, condition):
        WebDriverWait(self.browser, 60, poll_frequency=0.05).until(lambda _: condition())

    def log_in(self, password=None):
        self.until(self.element("password").is_displayed)
        self.element("password").send_keys((password or self.login["password"]) + "\n")


@pytest.fixture
def browser():
    if platform.freedesktop_os_release()["ID"] == "ubuntu":
        pytest.skip("Ubuntu has Chromium only as a snap")
    options = webdriver.ChromeOptions()
    # Chromium's sandbox does not start as root, which CI often is.
    for flag in ["headless", "no-sandbox", "no-proxy-server", "disable-background-networking"]:
        options.add_argument(f"--{flag}")
    options.add_argument("--window-size=1400,1000")
    with webdriver.Chrome(options, webdriver.ChromeService("/usr/bin/chromedriver")) as chromium:
        yield chromium


def test_shows_nothing_before_login_or_after_logout(up, browser):
    page = Page(browser, up(shards=1))
    page.log_in("guess")
    page.until(lambda: "password" in page.element("login-error").text)
    assert not page.element("page").is_displayed()

    page.log_in()
    page.until(lambda: page.element("mode").text == "bound 3 (auto)")
    page.element("logout").click()
    browser.refresh()
    page.until(page.element("login").is_displayed)
    assert not page.element("page").is_displayed()


def test_shows_the_rates_in_force_and_each_passs_progress(up, browser):
    cluster = up(shards=1)
    page = Page(browser, cluster)
    page.log_in()
    with cluster.connect("w") as worker:
        for name in "scheduled", "idle":
            worker.dense(name, 1, optimizer=paceline.SGD(0.5))
        worker.dense("counter", 1)
        for name, items in ("monday", 1), (MARKUP, 4):
            step, _ = next(loop := worker.steps(paceline.Pass(name, items, 1)))
            step.push({"scheduled": [1], "counter": [1]}, lr_scale=0.25).wait()
            loop.close()
        passes = [f"{MARKUP}25%, 1 of 4 items", "monday100%, 1 of 1 items"]
        page.until(lambda: page.texts("#passes li") == passes)
        assert page.texts("#rates li") == ["0.125scheduled", "0.5idle"]


def test_charts_each_named_metric(up, browser):
    cluster = up(shards=1, replicas=1)
    page = Page(browser, cluster)
    page.log_in()
    with cluster.connect("w") as worker:

        def has_charts():
            worker.begin().push({}, metrics={MARKUP: 0.5, "__proto__": 1, "ctr": 2}).wait()
            return len(page.texts("#metrics .series")) == 3

        page.until(has_charts)
    assert page.texts("#metrics h2") == [MARKUP, "__proto__", "ctr"]
    assert page.texts("#injected") == []
    assert browser.get_log("browser") == []


def test_follows_the_job_and_switches_its_mode(up, browser):
    cluster = up(shards=2, mode=3)
    page = Page(browser, cluster)
    page.log_in()

    with cluster.connect(MARKUP) as worker:

        def train_until(selector, text):
            def step():
                time.sleep(0.01)
                worker.begin().push({}, examples=1, loss=0.5)
                return text in page.texts(selector)

            page.until(step)

        train_until("#loss-chart .label", "bound 3")
        Select(page.element("new-mode")).select_by_value("async")
        page.element("apply").click()
        train_until("#goodput-chart .label", "async")
        assert cluster.status()["mode"] == "async"
        [bar] = page.texts("#clocks rect")
        assert bar.startswith(f"{MARKUP}: clock ")

        cluster.run("evict", MARKUP)
        page.until(lambda: any(MARKUP in event for event in page.texts("#events li")))
        assert page.texts("#injected") == []

    cluster.kill_primary()
    page.until(lambda: len(page.texts("#nodes .down")) == 1)
    assert browser.get_log("browser") == []
    fetched = browser.execute_script("return performance.getEntriesByType('resource')")
    assert all(entry["name"].startswith(page.login["urls"][0]) for entry in fetched)

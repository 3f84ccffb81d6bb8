"""Starts headless Chromium, or Firefox if the environment variable BROWSER says `firefox`."""

import os
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from selenium import webdriver
from selenium.webdriver.chrome.service import Service as ChromiumService
from selenium.webdriver.firefox.service import Service as FirefoxService

IS_FIREFOX = os.environ.get("BROWSER") == "firefox"
WINDOW = (1280, 960)
FLAGS = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync",
         "--disable-background-networking", "--disable-component-update", "--no-proxy-server",
         "--disable-dev-shm-usage", "--lang=en-US"]


def trust(authority: Path, store: Path) -> None:
    """Both browsers keep the authorities that their user has added in an NSS database."""
    store.mkdir(parents=True, exist_ok=True)
    add = ["-A", "-n", "wallet", "-t", "C,,", "-i", str(authority)]
    for words in (["-N", "--empty-password"], add):
        subprocess.run(["certutil", "-d", f"sql:{store}", *words], check=True)


def chromium(home: Path, downloads: Path, authority: Path | None) -> Any:
    options: Any = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium") or "chromium"
    options.accept_insecure_certs = authority is None
    if authority:
        trust(authority, home / ".pki" / "nssdb")
    for flag in [*FLAGS, f"--user-data-dir={home / 'profile'}"]:
        options.add_argument(flag)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")  # Chromium does not start as root without it.
    options.add_experimental_option("prefs", {
        "download.default_directory": str(downloads), "credentials_enable_service": False})
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    service = ChromiumService(shutil.which("chromedriver") or "chromedriver",
                              env={**os.environ, "HOME": str(home)})
    return webdriver.Chrome(service=service, options=options)


def firefox(home: Path, downloads: Path, authority: Path | None) -> Any:
    profile = home / "profile"
    profile.mkdir(parents=True)
    options: Any = webdriver.FirefoxOptions()
    options.binary_location = shutil.which("firefox-esr") or "firefox-esr"
    options.accept_insecure_certs = authority is None
    if authority:
        trust(authority, profile)
    for word in ("-headless", "-profile", str(profile)):
        options.add_argument(word)
    for name, value in {"browser.download.folderList": 2, "browser.download.dir": str(downloads),
                        "browser.download.alwaysOpenPanel": False, "network.proxy.type": 0}.items():
        options.set_preference(name, value)
    service = FirefoxService(shutil.which("geckodriver") or "geckodriver", log_path=os.devnull,
                             env={**os.environ, "HOME": str(home)})
    return webdriver.Firefox(service=service, options=options)


def start(home: Path, downloads: Path, authority: Path | None) -> Any:
    """With an `authority` it checks certificates as a clerk's would. Without, it takes any."""
    driver = (firefox if IS_FIREFOX else chromium)(home, downloads, authority)
    driver.set_window_size(*WINDOW)
    return driver


@contextmanager
def narrowed(driver: Any) -> Iterator[int]:
    """Gives the width: a phone's in Chromium, and in Firefox the least that its window takes."""
    if IS_FIREFOX:
        driver.set_window_size(375, 750)
    else:
        driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", {
            "width": 375, "height": 667, "deviceScaleFactor": 1, "mobile": True})
    try:
        yield driver.execute_script("return innerWidth") if IS_FIREFOX else 375
    finally:
        if not IS_FIREFOX:
            driver.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})
        driver.set_window_size(*WINDOW)

"""A headless browser, driven as a clerk would drive it: by the words on the screen."""

import os
import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any

from selenium import webdriver
from selenium.common import exceptions
from selenium.webdriver.common.keys import Keys

import drivers
from local_cluster import eventually

# Firefox takes these characters as text.
KEYS = str.maketrans({"\n": Keys.ENTER, "\t": Keys.TAB})
JARGON = re.compile(r"\b(note|root|nullifier)s?\b", re.IGNORECASE)
# An element is absent, is being redrawn, or cannot be reached just now.
PASSING = (exceptions.NoSuchElementException, exceptions.StaleElementReferenceException,
           exceptions.ElementClickInterceptedException, exceptions.ElementNotInteractableException)
# A driver finds where an element is, and then clicks there. If the page shifts in between, this
# keeps the click from whatever has moved under the pointer, and notes that it missed.
AIM = """
    const [wanted] = arguments;
    window.aim?.abort();
    const aim = (window.aim = new AbortController());
    addEventListener("click", (event) => {
        if (!event.isTrusted) return;
        if (wanted.contains(event.target)) return aim.abort();
        event.preventDefault();
        event.stopImmediatePropagation();
    }, { capture: true, signal: aim.signal })"""
HAS_HIT = "const has = window.aim?.signal.aborted ?? true; window.aim?.abort(); return has"


class Browser:
    """With the environment variable SCREENSHOTS naming a folder, `look` saves each screen there."""

    def __init__(self, folder: Path, authority: Path | None = None) -> None:
        self.downloads = folder / "downloads"
        self.driver = drivers.start(folder / "home", self.downloads, authority)
        self.width = drivers.WINDOW[0]

    def persist(self, attempt: Callable[[], object], what: str) -> None:
        """Repeats `attempt` while the element that it wants is absent or being redrawn."""
        def once() -> object:
            try:
                return attempt()
            except PASSING:
                return False
        try:
            eventually(once, what)
        except AssertionError as error:
            raise AssertionError(f"{error}. The page says:\n{self.text()}") from None

    def find(self, selector: str) -> Any:
        return self.driver.find_element("css selector", selector)

    def text(self, within: str = "body") -> str:
        while True:
            with suppress(exceptions.StaleElementReferenceException):  # It was just redrawn.
                return str(self.find(within).text)

    def expect(self, pattern: str, within: str = "body") -> None:
        self.persist(lambda: re.search(pattern, self.text(within)), f"{pattern!r} in {within}")

    def hits(self, element: Any) -> bool:
        """Clicks with the mouse, and says whether the element got the click."""
        if element.tag_name == "option":  # A driver chooses these without the mouse.
            element.click()
            return True
        self.driver.execute_script(AIM, element)
        try:
            element.click()
        except PASSING:
            self.driver.execute_script(HAS_HIT)
            raise
        with suppress(exceptions.NoAlertPresentException):  # A script would dismiss it.
            return bool(self.driver.switch_to.alert)
        return bool(self.driver.execute_script(HAS_HIT))

    def press(self, selector: str) -> None:
        self.persist(lambda: self.hits(self.find(selector)), f"{selector} to take a click")

    def click(self, words: str, within: str = "body") -> None:
        path = ("(.//a | .//button | .//label | .//summary | .//input)"
                f"[starts-with(normalize-space(), '{words}') or @aria-label='{words}']")
        self.persist(lambda: self.hits(self.find(within).find_element("xpath", path)),
                     f"something to click that says {words!r}")

    def fill(self, within: str, **values: str) -> None:
        def attempt() -> bool:
            for name, value in values.items():
                field = self.find(f"{within} [name={name}]")
                if not field.is_enabled():  # Its value has yet to come from the wallet.
                    return False
                field.clear()
                field.send_keys(value.translate(KEYS))
            return True
        self.persist(attempt, f"the fields {list(values)}")

    def pick(self, **values: str) -> None:
        """For dates and lists, whose keys differ from one browser to another."""
        def attempt(name: str) -> bool:
            return bool(self.driver.execute_script("""
                arguments[0].value = arguments[1];
                arguments[0].dispatchEvent(new Event("input", { bubbles: true }));
                return true""", self.find(f":is(main, dialog) [name={name}]"), values[name]))
        for name in values:
            self.persist(partial(attempt, name), f"the field {name}")

    def choose(self, name: str, value: str) -> None:
        """Picks from a list with the mouse."""
        self.press(f"[name='{name}'] [value='{value}']")

    def type(self, keys: str) -> None:
        """Types without looking, wherever the focus is."""
        actions: Any = webdriver.ActionChains
        actions(self.driver).send_keys(keys.translate(KEYS)).perform()

    def agree(self) -> str:
        """Agrees in the page's dialog, and returns what it asked."""
        self.expect(".", "dialog h2")
        question = self.text("dialog h2")
        self.press("dialog .primary")
        return question

    def confirm(self) -> str:
        """Accepts the browser's own dialog, and returns what it asked."""
        dialog = self.driver.switch_to.alert
        question = str(dialog.text)
        dialog.accept()
        return question

    def go(self, screen: str) -> None:
        self.click(screen, "nav")
        self.expect(screen, "h1")

    def choose_file(self, path: Path) -> None:
        self.persist(lambda: self.find("[type=file]").send_keys(str(path)) or True, "the field")

    @contextmanager
    def as_phone(self) -> Iterator[None]:
        with drivers.narrowed(self.driver) as self.width:
            yield
        self.width = drivers.WINDOW[0]

    def is_in_view(self, selector: str) -> bool:
        return bool(self.driver.execute_script("""
            const { x, y, width, height } = arguments[0].getBoundingClientRect();
            return arguments[0].contains(document.elementFromPoint(x + width / 2, y + height / 2))
            """, self.find(selector)))

    def off_to_the_side(self) -> list[str]:
        """The cells and controls that reach past the screen's edge."""
        return list(self.driver.execute_script("""
            return [...document.querySelectorAll("td, button, input, select, dd, .badge")]
                .filter((each) => each.getBoundingClientRect().right > arguments[0])
                .map((each) => each.textContent)""", self.width))

    def look(self, name: str) -> None:
        """Checks what must hold on every screen."""
        assert not JARGON.search(self.text()), self.text()
        assert self.driver.execute_script("""
            return performance.getEntriesByType("resource")
                .every((loaded) => loaded.name.startsWith(location.origin + "/"))""")
        assert self.driver.execute_script("""
            return [...document.querySelectorAll("input, select")]
                .every((control) => control.labels.length || control.ariaLabel)""")
        log = [] if drivers.IS_FIREFOX else self.driver.get_log("browser")  # Firefox gives none.
        faults = [line for line in log if line["source"] != "network"]
        assert not faults, faults
        if folder := os.environ.get("SCREENSHOTS"):
            self.driver.save_screenshot(f"{folder}/{name}.png")

"""Restoring and upgrading a grid of hosts, and asking what it lets in."""

import ssl
import time
import urllib.request

from hosts import NET, ask, assay, install, may, restore_grid, settle, start, stop, use
from lib import need, until


def get(url, token=None):
    try:
        return urllib.request.urlopen(
            urllib.request.Request(
                url, headers={"Authorization": f"Bearer {token}"} if token else {}
            ),
            timeout=10,
            context=ssl._create_unverified_context(),
        ).status
    except urllib.error.HTTPError as error:
        return error.code
    except OSError:
        return 0


def is_public(job, n=1):
    code = until(
        lambda: (
            (c := get(f"https://{NET}.{n}:7400/v1/public/results/{job}/receipt"))
            in (200, 404)
            and c
        ),
        40,
    )
    return need(code, "no answer") == 200


def is_suspended(name):
    rows = need(until(lambda: ask("account", "list"), 40), "no accounts")
    return next(
        it
        for it in (rows if isinstance(rows, list) else rows["accounts"])
        if it["name"] == name
    )["suspended"]


def go_back(name, *hosts):
    (
        time.sleep(3),
        stop(*hosts),
        restore_grid(name, *hosts),
        start(*hosts),
        settle(),
        assay("cluster", "confirm"),
        time.sleep(4),
    )


def roll(program, *hosts):
    use(program)
    for n in hosts:
        install(n), settle()


def activate():
    (
        need(
            until(lambda: may("cluster", "activate").returncode == 0, 40, 1),
            "no activation",
        ),
        settle(),
        time.sleep(4),
    )

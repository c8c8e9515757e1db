# A local page that only its owner can use, and starting at login

- **Problem.** A volunteer had to open a terminal, paste a command, keep the window open, and do it again after each reboot. A local web page mends that, but a port on loopback is open to
  every user of the PC and, through the browser, to every web site.
- **Decision.** Opening the program starts the worker in the background and shows a page. Each process takes a random port and a random token, and the browser gets the token through a private file. Login uses each
  system's own means for a user.
- **Result.** In Chromium a volunteer joins, sets limits, pauses and uninstalls without a terminal. Another site could not post to the page, frame it or rebind to it, even when given the token.
- **Status.** In use on Linux, and run by hand under Wine. Never run on Windows or macOS, nor in a real login session.

## Who may use the page

| Way | Why not |
|---|---|
| No secret, and only a check of `Host` and `Origin` | It stops web sites, but not the PC's other users. |
| A cookie | Cookies ignore ports, so another user's server on loopback would be sent it. |
| A fixed port and a lasting token, so that the page can be bookmarked | While the worker is stopped, another user could listen there, and an open tab would hand over the token. |
| The link as the browser's argument | Every user can read arguments with `ps`. With a one-time code in it, they could still be first. |
| Looking up the user of the calling socket | It differs on each system. |
| A token for each process, in the link's fragment, opened through a file that only the owner can read | |

Jupyter does the last too, and we share its known cost: a browser that is confined to visible folders, such as Ubuntu's Firefox, cannot open the file. The link is also printed. The other cost is that
an open tab goes dead when the worker restarts. That was one more reason [not to restart for a new limit](worker-settings.md).

The page has no power of its own. It writes the same files as the commands, so there is one way to steer the daemon.

## Starting

A file manager starts a program by its whole path with no arguments, and a person in a shell does not. That is how `assay` knows to act as `assay worker`. PowerShell also passes the whole path, so a bare `assay` there opens the page.
Nothing is computed before a code is entered.

`install` registers a copy in the worker's folder, because downloads get deleted. Opening a newer download replaces that copy, and the running worker. On Windows the `Run` key starts `worker start`, which leaves a hidden process
and exits, so that no console stays open. A service or a scheduled task at login would restart it after a crash, but as far as we know both need an administrator.

Starting the autostart entry with GLib, from a folder named `Ann's "PC" 100% $HOME`, found a fault that comparing the file's text would not have. GLib looks for the program before it unescapes `%%`, so it refused an
entry that was right by the specification. The command now begins with `nohup`.

## What looking at it changed

- With one core it said "Working on 10 tasks", and listed them all. It now groups them, and says that the others are fetching.
- The first visit showed "Start assay when I log in" twice, once ticked and once not.
- Nothing told a newcomer that there is no data cap until they set one.

## Do the tests guard it?

Each of these was removed, and a test failed: the token, a new token for each process, the checks of `Host` and of `Origin`, the content policy (the page could then be framed), the bound on connections, the private file that
leads to the link, and the files' private mode. With the token and both checks gone, the hostile site stopped the worker.

# Updating workers without trusting the grid

- **Problem.** A grid that drops an old protocol loses every volunteer who does not reinstall by hand. But an updater runs new code on 25,000 home PCs,
  which makes it a better prize than any result, and the grid's hosts face the internet.
- **Decision.** The release keys and the download URL are compiled in, and the grid can only say "too old". One minisign signature covers the version and every platform's
  checksum. An update goes beside the installed program, never over it, and is kept in charge only once it has reached the grid.
- **Result.** Nine tests with real processes play a hostile download site, crashes, broken releases and a change of key. Each of 16 checks was removed in turn, and a test failed each time.
- **Status.** Current. A site can still withhold updates, and one stolen key is enough to sign. [releasing.md](../contributing/releasing.md) is the guide.

## Where the key is pinned

| Option | Why not |
|---|---|
| The coordinator names it | One subverted host would own every PC. |
| The invitation carries it | Coordinators make invitations, so a subverted host would own every later volunteer. |
| Remember the first one seen | The same. |
| **Compiled in** | Chosen. Whoever runs the program already trusts whoever built it, so this adds no party. |

The URL is compiled in too. The first plan was to take it from the grid's public settings, since the signature protects the content anyway. But a subverted coordinator could then
aim 25,000 PCs at any server, or at the router in each of their homes. For the same reason redirects lead only to `https`. The price is that a URL which dies without
a redirect ends updates.

## Why not TUF itself

[The Update Framework](https://theupdateframework.io) lists the attacks, and its answer is four roles, with metadata that expires. That needs an online key, or
somebody who signs again every few weeks. When a small project forgets to, updates stop for all. Minisign needs one command for each release, and volunteers can check it with a program from their
distribution. This was argued, and not measured. Each of TUF's attacks, here:

| Attack | Answer |
|---|---|
| Arbitrary software | The checksums must be signed by a compiled-in key. |
| Wrong software, mix and match | One signature covers the version, and every file's name and checksum. Its comment must begin with `assay`. |
| Rollback | The version must be above the running one, and not below any that this PC has tried. |
| Endless data | 16 KiB for the checksums or a signature, and 200 MB for a program. A release that keeps failing is fetched 14 times in its first month. |
| Slow retrieval | A minute for the small files, and an hour for the program. |
| Fast-forward | It needs the key, and whoever has that can run code anyway. |
| Freeze | **Not prevented.** A site can offer nothing, or a genuine release that is newer than the worker's but not the newest. The worker says that it is still too old. |
| A stolen key | **No threshold.** A release can drop a key, but until a worker has that release the key is good. |

## Why the installed program stays

The usual way is to rename the new program over the old. It needs a special case for each of three things. A `.deb` puts the program where the worker cannot write. Windows
locks a running program, so it takes two renames, and a crash between them leaves no program at all. And a release that does not start has then
destroyed the only program that could fetch a mended one.

Leaving the installed program alone answers all three with one rule: *`assay worker` runs the newest program that has been seen to work.* Only the new program
can declare that, and it does so when a coordinator has answered it. This is how phones with two system partitions update. It costs a second copy on disk.
At first only `worker run` handed over. That was wrong: an old `worker set` would have refused the settings file of a newer daemon.

A parent process that watches the new program would notice later crashes too. It was not built: it must forward signals without doubling Ctrl-C, and it leaves an orphan when it is
killed. Falling back *after* a release has been seen to work was rejected as well, since a crash that an attacker can cause would then bring back a dropped key.

## Do the tests bite?

With nothing removed, all nine pass. Then each of these was taken out alone, and the test for it was run.

| Removed | What the test then saw |
|---|---|
| The signature check; the `assay` in its comment; the checksum; the platform's name | The worker ran the forged program. |
| The refusal to go below a version already tried | It took the older release. |
| The owner's permission | It updated unasked. |
| The hand-over at start | The installed program accepted the dropped key. |
| The comparison with the running version | It downloaded and ran 0.10.0. |
| The size limits; the rule for redirects | It read the flood to its end; it followed the redirect. |
| Asking the new program for its version | It tried to hand over to a program that cannot start. |
| Waiting for the grid's answer before keeping a release; the wait between attempts | The worker crashed again at the next start. |
| Deleting a partial download; looking at a second signature | It could not take a genuine release. |
| Counting the download | The data cap never stopped it. |

The first such run proved nothing: every test failed for an unrelated reason, a wrong fingerprint in the self-test. Only the failure messages showed that.

## Between two real releases

The tests' releases are shell scripts around one build. So once, by hand, `scripts/release` built 0.2.0 and 0.2.1, and a lab's grid called the first too old.

- **Linux,** installed from the `.deb` and run as `nobody`, and **Windows** under Wine, each fetched about 65 MB in 10 s, which is the default limit of 50 Mbit/s. Each was back in the
  grid under a second later, under the same key, and came up as 0.2.1 after a restart.
- **ARM** fetched and verified its program, and then said that it "does not start on this PC". That is right: this machine's kernel cannot start an ARM program without being given qemu.
- It found one fault. Without a monthly cap the data count is saved only every 100 MB, so the restart forgot the download. It is now saved first.

A second run went through a redirect to HTTPS, with a private certificate authority. Linux updated. Wine's own certificate check refused the site, so on Windows that path is untried.

# Uploads that fill the link

- **Problem.** Parts of full size used 38% of a site's link. The first user's upload would take 16 hours in the simulator, where the link needs 5.6.
- **Decision.** A site's notaries borrow the shares that the others leave ([`lending`](../crates/infra/limits/src/lending.rs)). The client's window widens until parts queue ([`upload_window`](../crates/core/fetch/src/upload_window.rs)), and a part goes to the owner that has fewer under way.
- **Result.** 86% of the link over a 48 s upload, where headers allow 96%. By the kernel's count the link is full from the tenth second to the end.
- **Status.** Current. Borrowing begins once format 8 is active. [A later run](upload-past-slow-notaries.md) added a second lender, and a rule to the window.

## How we knew
Each notary was held to an even share of the link. A part of 64 MiB then took over the 4 s within which the client called a save quick, so it kept four parts in flight, and four parts keep at most four shares busy.
The benchmarks' parts were small, and the simulator assumed a full link.

## What each change gained
`assay lab bench commons --upload-only --notaries N --site-link 200 --client-cores 2 -- --mappers 1`, which sends 1,038 MB in parts of about 64 MB. One run each, on five shared cores of a busy machine.
The start is a release build, and the changes a development build. The link is slow enough that it was the limit, and not the cores. For one change alone, the client of one build met the notaries of the other.

| | Notaries | Seconds | Share of the link |
|---|---|---|---|
| The start | 10 | 110 | 38% |
| The client's changes alone | 10 | 85 | 49% |
| Borrowing alone | 10 | 48 | 86% |
| Both | 10 | 48 | 86% |
| The start | 3 | 54 | 77% |
| Both | 3 | 48 | 87% |
| Both | 48 | 51 | 81% |

What is missing of 96% is the time to cut the first parts and to save the last, which does not grow with the upload.

**At this rate the window adds nothing to borrowing.** It is for faster links, where a part spends longer on a notary's core than on the link, and for notaries with links of their own.
In the simulator's model of it, with a second for each save, 3 or 48 notaries fill over 90% of 100 Mbit/s and of 1 Gbit/s, and 48 fill over 90% of 10 Gbit/s.
The window is at most 256 MiB for each notary, and 2 GiB in all, so three notaries cannot fill 10 Gbit/s. A pipe's largest parts take a notary's core for 2.6 s, in which that link carries 3.2 GB.
So both limits grow with the client's threads, from 16 to twice as much at 32.

**On notaries with links of their own and small parts, it seems to cost a little:** see [the calm job here](slow-notaries.md#measurements).

## Other transfers
One run each, on the same machine.

| | The start | Now |
|---|---|---|
| Importing 428 MB through 16 notaries that share 100 Mbit/s | 96% of the link | 97% |
| Fetching that job's 14 MB | 10.6 s | 1.3 s, which is 90% |
| `commons --legs calm --workers 20 --bases 600M`: the upload, and the job. The cores were often full | 34 s and 99 s | 29 s and 90 s |
| The upload of a tenth of the simulated `tidewater-1g` | 16 hours | 6.1 |

## Sharing the link
| Option | Why not, or why |
|---|---|
| Each notary may use the whole link, and TCP shares it | An operator may declare less than the line has, and the site would not keep to it. |
| Every notary tells every other what it needs | 48 notaries would send 22,000 messages a second. |
| One notary hands out all the bytes | If it is slow, the whole site is. |
| Idle notaries give their shares to a pool | It is exact under any fault, but an idle grid would never fall quiet. |
| **Each keeps its share, reports its use, and borrows the rest from one notary** | Without that notary it is as before. It gets at most ten requests a second from each that is at work. |

Only the last was built. A loan lasts 100 ms, and a notary asks for twice what it has just used, so one of 48 has the whole link after 0.6 s. The lender saves up 0.3 s of the link, which is the most by which a site can run ahead of it.
The site's link is taken to be the lender's `link_mbit` times the site's notaries, so no configuration file changes. An independent check edited the shares by hand to 40 and 4 Mbit/s, and the site took in 71.

The scheduler still plans with the even shares, and so does the simulator for all but the upload.
Below about 0.4 Mbit/s a share sends less than one quantum in a loan's time, and borrows little.

## The window
| Option | Why not, or why |
|---|---|
| Always 2 GiB | At 20 Mbit/s no part would be saved for 15 minutes, and a killed client would lose them all. |
| A longer time than 4 s | It would fail again at another rate. |
| **Wider while a save takes under three times as long as the quickest of its size** | It has no constant of time. |

**It narrows by a quarter of each late part.** At first it narrowed by the whole. One client then filled only 76% of 1 Gbit/s to 40 real notaries of one core, with from 3 to 26 parts in flight:
when a round of parts was late, the window closed altogether. A throwaway model of that grid, with saves of uneven length, gave 74% and 4 to 28 parts. Narrowing by a half gave 89%, and by a quarter 98%.
The price is a longer queue, since the window now settles where four parts in five are late, and not one in two.

A part that the notaries have already widens the window, and is not timed. Otherwise a resumed upload would find every real save slow.

## Wrong guesses
- That the window was half of the cause. With even shares and the new window, the upload's last parts still wait at one notary while nine shares are idle, and this upload has only 17 parts.

# One address stalled every published result for everybody

- **Found by** an independent check of the workers and the public pages.
- **How it showed.** While one address asked for four results' pages in turn, within its rate limit, another visitor waited 24 s for a page.
- **Cause.** Every request queued for one lock, whose holder read a whole listing at the strangers' rate, and only the last result was kept.
- **Fix.** What a page shows is kept for as long as its result is published. A result that is open is found without waiting. An address has one place in the queue for openings.
- **Test.** `pages_that_are_asked_for_in_turn_read_each_listing_only_once`; `one_address_delays_another_by_one_opening_and_what_is_open_by_none`
- **Cost.** A coordinator keeps one page's rows for each published result that has been visited.

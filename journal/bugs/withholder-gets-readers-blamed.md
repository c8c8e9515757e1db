# A worker that withheld an input got its honest readers put on probation

- **Found by** reading the threat model.
- **How it showed:** In the simulator, the reducers that one holder starved were passed over for work afterwards, like the holder.
- **Cause:** Whoever ran late was blamed, whatever it was waiting for. So was a worker that failed to prefetch a side input that was never sent.
- **Fix:** A late reader that lacks only a few outputs is excused once a holder of one is found too slow. One that was to get a job's input from volunteers, or in advance, is not put on probation: it reads from notaries for that time, so that its next delay is its own.
- **Test:** `a_holder_that_starves_a_few_reducers_is_the_only_one_left_on_probation`, in the simulator; `a_reader_of_input_from_other_volunteers_is_sent_to_the_notaries_before_it_is_put_on_probation`. Expected to fail, with no fix tried: `a_holder_that_starves_one_reader_and_serves_its_rival_leaves_that_reader_in_good_standing`.
- **Cost:** A staller gets one delay free when it is offered other volunteers' input, and can be excused by a friend who withholds. If a holder starves one reader and serves its rival, nothing shows which of the two is at fault, and the reader is still blamed.

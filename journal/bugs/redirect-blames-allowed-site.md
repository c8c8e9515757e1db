# A redirect within an allowed site was blamed on the site

- **How it showed:** An archive redirected to a path with an escaped slash, or to itself to set a cookie. The refusal said that the site was not allowed, which no change to the operator's list could mend.
- **Cause:** Every redirect that was not followed got the same message.
- **Fix:** The message follows from the redirect's target: another site, another folder, an escaped path, no address, or no end. Notaries still keep no cookies, since all users share their client.
- **Test:** `a_redirect_that_is_not_followed_is_refused_with_its_true_cause`.

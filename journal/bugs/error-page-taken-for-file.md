# An error page was taken for a bucket's object, or discarded an upload

- **Found by** a comparison with the refusals of 0.4.0, and a lead of an independent check of the clients and connectors.
- **How it showed:** A gateway answered every request with 200 and a page. Named as an object, the page was imported. In place of an archive's file without a version, it was called malformed, which discarded the upload.
- **Cause:** The rewritten import no longer refused an object with neither tag nor time. And bytes that no version ties to their file were enough to condemn it.
- **Fix:** Such an object is refused again. A task that has read a file without a version never discards its upload.
- **Test:** `a_gateways_page_is_no_object`; `an_error_page_in_place_of_a_file_without_a_version_discards_nothing`
- **Cost:** An upload with such a file that really is malformed stays open until it is deleted or expires.

# Some charsets were unknown by their other names

**Found by** a tester, as a lead.

**How it showed.** Mail that was labelled `koi8r` or `ujis` was read as UTF-8, so searches missed its words. `ASCII` was read as Windows-1252, unlike `US-ASCII`.
SEARCH refused a `CHARSET` such as `cp932`, which it knew in mail.

**Cause.** The table of other names lacked those three, and was not used for search strings.

**Fix.** `Charset::named` uses the table, which has them now.

**Cost.** Stored summaries are made again, since mail is decoded differently.

**Test.** `mail_and_search_strings_know_a_charset_by_its_other_names`.

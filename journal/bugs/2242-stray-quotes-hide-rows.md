# 2242: two stray quotes hid rows from an import

**Seen.** One value begins with a quote, and a later row's ends with one, as in `"Al` and `pipe 12"`. `send` took all between them for one cell, reported no reject, and succeeded. The other rows were never sent.

It did so if the file had a space after each separator, unnamed columns at its end, or one column; or if one of the two lines had a quoted cell with a separator in it.

**Cause.** Such a record is rejected if two of its lines look like rows. That test was narrower than the reader: it knew none of those four forms.

**Fix.** It now knows them. The price is that in a file of one column, each cell with a line break is rejected, and must be sent from the file of rejects.

**Test.** `a_pair_of_stray_quotes_hides_no_row`.

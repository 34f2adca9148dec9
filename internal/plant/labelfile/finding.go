package labelfile

// Finding reads a word such as OK or NOK, as a column of results may have it.
func Finding(word string) (defective, ok bool) { return finding(word) }

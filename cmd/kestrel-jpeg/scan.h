#include <stdbool.h>

#include "decode.h"

// scan_is_broken walks the only scan of a sequential, Huffman-coded JPEG that has been decoded. Its codes begin at data.
bool scan_is_broken(j_decompress_ptr jpeg, const unsigned char *data, const unsigned char *end);

#include <stdbool.h>

#include "decode.h"

enum scan {
  scan_whole,
  // The same bytes can be a whole frame with spare bytes, or one whose transfer broke off.
  scan_doubtful,
  // No encoder writes such codes.
  scan_broken,
};

// walk_scan walks the only scan of a sequential, Huffman-coded JPEG that has been decoded. Its codes begin at data.
enum scan walk_scan(j_decompress_ptr jpeg, const unsigned char *data, const unsigned char *end);

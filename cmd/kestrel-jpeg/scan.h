#include <stdbool.h>

#include "decode.h"

// What a scan's codes show about the transfer that brought them.
enum scan_finding { scan_whole, scan_unknown, scan_has_hole, scan_has_stale_tail };

// examine_scan walks the only scan of a sequential JPEG that is being decoded. Its codes begin at data.
enum scan_finding examine_scan(j_decompress_ptr jpeg, const unsigned char *data, const unsigned char *end);

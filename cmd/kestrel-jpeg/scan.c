//go:build cgo

// A transfer that breaks off leaves zeros, a fill byte or an earlier frame's bytes in the buffer, and libjpeg makes rows of
// them without a word. A frame is broken only if it has codes that no encoder writes. Spare bytes make it doubtful and prove
// nothing: some cameras write spare rows or any bytes after whole pictures (journal/bugs/broken-jpegs-are-judged.md).

#include "scan.h"

#include <stdint.h>
#include <stdlib.h>
#include <string.h>

enum {
  // The first coefficient is eight times a block's mean level, which lies within 128 of mid-gray. This is twice as much.
  max_dc = 2048,
  // A block with all of its coefficients has at least so many whole bytes.
  full_block_bytes = 14,
  // An encoder may write out all of its last word of bits, whatever the rest of that holds.
  word_bytes = 8,
  // With the standard tables, a picture's codes do not end in so many zeros.
  filler_lead_bytes = 4,
  // The bytes that a block can reach beyond its segment.
  slack = 512,
};

// A table gives the length and symbol of the code with which 16 bits begin, or zero.
typedef uint16_t table[1 << 16];

struct walk {
  j_decompress_ptr jpeg;
  table dc[MAX_COMPS_IN_SCAN], ac[MAX_COMPS_IN_SCAN];
  // The picture has so many MCUs, with a marker after each interval of them.
  long mcus, interval;
  int last_dc[MAX_COMPS_IN_SCAN];
  // The segment between two markers has size bytes. at counts bits.
  size_t size, at;
  unsigned char bytes[];
};

// libjpeg has checked that the codes fit.
static void fill(table to, const JHUFF_TBL *from) {
  for (int length = 1, symbol = 0; length <= 16; length++) {
    for (int i = 0; i < from->bits[length]; i++, symbol++) {
      for (int rest = 0; rest < 1 << (16 - length); rest++) {
        *to++ = length << 8 | from->huffval[symbol];
      }
    }
  }
}

// read_segment takes the bytes up to the next marker, and returns what follows the marker.
static const unsigned char *read_segment(struct walk *w, const unsigned char *data, const unsigned char *end) {
  w->size = w->at = 0;
  memset(w->last_dc, 0, sizeof w->last_dc);
  while (data < end) {
    unsigned char byte = *data++;
    if (byte == 0xff) {
      while (data < end && *data == 0xff) {
        data++;
      }
      if (data == end || *data++ != 0) {
        break;
      }
    }
    w->bytes[w->size++] = byte;
  }
  memset(w->bytes + w->size, 0, slack);
  return data;
}

static int next_16_bits(const struct walk *w) {
  const unsigned char *b = w->bytes + w->at / 8;
  return (b[0] << 16 | b[1] << 8 | b[2]) >> (8 - w->at % 8) & 0xffff;
}

// read_symbol returns -1 if the bits are no code.
static int read_symbol(struct walk *w, const table codes) {
  int code = codes[next_16_bits(w)];
  w->at += code >> 8;
  return code ? code & 0xff : -1;
}

static int read_value(struct walk *w, int bits) {
  int value = next_16_bits(w) >> (16 - bits);
  w->at += bits;
  return bits > 0 && value < 1 << (bits - 1) ? value - (1 << bits) + 1 : value;
}

// read_block reports whether an encoder could have made the block's codes of a camera's picture.
static bool read_block(struct walk *w, int component) {
  size_t first = w->at / 8 + 1;
  int symbol = read_symbol(w, w->dc[component]);
  if (symbol < 0) {
    return false;
  }
  w->last_dc[component] += read_value(w, symbol & 15);
  if (labs(w->last_dc[component]) * w->jpeg->cur_comp_info[component]->quant_table->quantval[0] > max_dc) {
    return false;
  }
  for (int k = 1; k < DCTSIZE2; k++) {
    if ((symbol = read_symbol(w, w->ac[component])) < 0) {
      return false;
    }
    int zeros = symbol >> 4, bits = symbol & 15;
    if (bits == 0 && zeros < 15) {
      return true;
    }
    k += zeros;
    w->at += bits;
    if (bits > 0 && k >= DCTSIZE2) {
      return false;
    }
  }
  // One byte over and over can be the codes of flat blocks, but not those of one block up to its finest detail.
  size_t last = w->at / 8;
  return last < first + full_block_bytes || memcmp(w->bytes + first, w->bytes + first + 1, last - first - 1) != 0;
}

static bool read_mcu(struct walk *w) {
  for (int i = 0; i < w->jpeg->blocks_in_MCU; i++) {
    if (!read_block(w, w->jpeg->MCU_membership[i]) || w->at > 8 * w->size) {
      return false;
    }
  }
  return true;
}

// is_filled_with reports whether each bit up to the end of the byte is that one.
static bool is_filled_with(const struct walk *w, int bit) {
  int rest = (1 << (-w->at % 8)) - 1;
  return (w->bytes[w->at / 8] & rest) == bit * rest;
}

// runs_on reports whether the codes go on after so many MCUs, where they are due to end, and end where no encoder stops:
// in the middle of a row or of a restart interval. The standard has an encoder fill its last byte with ones, and some take zeros.
static bool runs_on(struct walk *w, long done) {
  if (w->size - w->at / 8 <= word_bytes) {
    return false;
  }
  for (;; done++) {
    bool may_stop = done % w->interval == 0 || (done >= w->mcus && done % w->jpeg->MCUs_per_row == 0);
    if (may_stop && (is_filled_with(w, 1) || is_filled_with(w, 0))) {
      return false;
    }
    if ((w->at + 7) / 8 == w->size && is_filled_with(w, 1)) {
      return true;
    }
    if (!read_mcu(w)) {
      return false;
    }
  }
}

// ends_cleanly reports whether the codes that have been read are followed by no more than a word, and then one byte over
// and over. A filler that begins within the codes may stand for lost rows.
static bool ends_cleanly(const struct walk *w) {
  size_t used = (w->at + 7) / 8, filler = w->size;
  if (w->size - used <= word_bytes) {
    return true;
  }
  while (filler > 0 && w->bytes[filler - 1] == w->bytes[w->size - 1]) {
    filler--;
  }
  return filler <= used + word_bytes && filler + filler_lead_bytes > used;
}

static enum scan walk_segments(struct walk *w, const unsigned char *data, const unsigned char *end) {
  bool clean = true;
  for (long done = 0; done < w->mcus;) {
    data = read_segment(w, data, end);
    do {
      if (!read_mcu(w)) {
        return scan_broken;
      }
    } while (++done < w->mcus && done % w->interval != 0);
    clean &= ends_cleanly(w);
    if (runs_on(w, done)) {
      return scan_broken;
    }
  }
  if (data[-1] >= JPEG_RST0 && data[-1] < JPEG_RST0 + 8) {
    // An encoder may close its last interval with a marker too. Another interval's codes are left over.
    read_segment(w, data, end);
    clean &= ends_cleanly(w);
  }
  return clean ? scan_whole : scan_doubtful;
}

enum scan walk_scan(j_decompress_ptr jpeg, const unsigned char *data, const unsigned char *end) {
  struct walk *w = calloc(1, sizeof *w + (end - data) + slack);
  if (!w) {
    return scan_doubtful;
  }
  w->jpeg = jpeg;
  w->mcus = (long)jpeg->MCUs_per_row * jpeg->MCU_rows_in_scan;
  w->interval = jpeg->restart_interval ? jpeg->restart_interval : w->mcus;
  for (int i = 0; i < jpeg->comps_in_scan; i++) {
    fill(w->dc[i], jpeg->dc_huff_tbl_ptrs[jpeg->cur_comp_info[i]->dc_tbl_no]);
    fill(w->ac[i], jpeg->ac_huff_tbl_ptrs[jpeg->cur_comp_info[i]->ac_tbl_no]);
  }
  enum scan scan = walk_segments(w, data, end);
  free(w);
  return scan;
}

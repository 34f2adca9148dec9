//go:build cgo

// A transfer that breaks off leaves zeros or an earlier frame's bytes in the buffer, and libjpeg decodes those as well as
// any. It tells of left-over bytes, but cameras write such bytes after whole pictures too. Only the codes show which it is.

#include "scan.h"

#include <stdint.h>
#include <stdlib.h>
#include <string.h>

enum {
  // One broken frame in five happens to end like a whole one. So many spare bytes are examined even then.
  long_spare = 128,
  // Zeros decode as a block of 63 equal coefficients, unless they are the code that ends a block. No picture has one.
  zero_block_bytes = 14,
  // The bytes that a block can reach beyond its segment.
  slack = 512,
};

// A table gives the length and symbol of the code with which 16 bits begin, or zero.
typedef uint16_t table[1 << 16];

struct walk {
  j_decompress_ptr jpeg;
  table dc[MAX_COMPS_IN_SCAN], ac[MAX_COMPS_IN_SCAN];
  bool hole;
  // The segment between two markers has size bytes, which are zeros from used on. at counts bits.
  size_t size, used, at;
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

// read_segment takes the bytes up to the next marker, and returns where the marker's code is, or end.
static const unsigned char *read_segment(struct walk *w, const unsigned char *data, const unsigned char *end) {
  w->size = w->used = w->at = 0;
  while (data < end) {
    unsigned char byte = *data++;
    if (byte == 0xff) {
      while (data < end && *data == 0xff) {
        data++;
      }
      if (data == end || *data != 0) {
        break;
      }
      data++;
    }
    w->bytes[w->size++] = byte;
    w->used = byte ? w->size : w->used;
  }
  memset(w->bytes + w->size, 0, slack);
  return data;
}

static bool is_filler(const unsigned char *bytes, size_t size) { return size < 2 || memcmp(bytes, bytes + 1, size - 1) == 0; }

// skip_value returns the value's symbol, or -1 if the bits are no code.
static int skip_value(struct walk *w, const table codes) {
  const unsigned char *b = w->bytes + w->at / 8;
  int code = codes[(b[0] << 16 | b[1] << 8 | b[2]) >> (8 - w->at % 8) & 0xffff];
  w->at += (code >> 8) + (code & 15);
  return code ? code & 0xff : -1;
}

static bool skip_block(struct walk *w, int component) {
  size_t first = w->at / 8 + 1;
  int symbol = skip_value(w, w->dc[component]), k = 1;
  while (symbol >= 0 && k < DCTSIZE2 && (symbol = skip_value(w, w->ac[component])) > 0) {
    k += (symbol >> 4) + 1;
  }
  w->hole |= w->at / 8 >= first + zero_block_bytes && w->bytes[first] == 0 && is_filler(w->bytes + first, w->at / 8 - first);
  return symbol >= 0 && k <= DCTSIZE2;
}

// skip_mcu reports whether an encoder could have written the codes.
static bool skip_mcu(struct walk *w) {
  bool valid = true;
  for (int i = 0; i < w->jpeg->blocks_in_MCU && w->at <= 8 * w->size; i++) {
    valid &= skip_block(w, w->jpeg->MCU_membership[i]);
  }
  return valid && w->at <= 8 * w->size;
}

// is_closed reports whether the rest of the byte is ones, as an encoder leaves it after its last code.
static bool is_closed(const struct walk *w) {
  int ones = (1 << (-w->at % 8)) - 1;
  return (w->bytes[w->at / 8] & ones) == ones;
}

static size_t next_byte(const struct walk *w) { return (w->at + 7) / 8; }

// spare_mcus returns how many MCUs the rest of the segment holds, or zero if it is anything but whole MCUs.
static long spare_mcus(struct walk *w) {
  long count = 0;
  bool hole = w->hole, valid = true;
  for (; valid && (next_byte(w) < w->used || !is_closed(w)); count++) {
    valid = w->at < 8 * w->used && skip_mcu(w);
  }
  w->hole = hole;
  return valid ? count : 0;
}

// spare is what follows the codes that the picture needs, before a restart marker or after the last row.
struct spare {
  size_t bytes;
  long mcus;
  bool unclosed;
};

static bool is_stale(struct spare s) { return s.mcus > 0 && (s.unclosed || s.bytes >= long_spare); }

// is_rounded_up reports whether so many spare MCUs are the rows of an encoder that rounds the height up.
static bool is_rounded_up(j_decompress_ptr jpeg, long mcus) {
  long mcu_height = DCTSIZE * (jpeg->comps_in_scan > 1 ? jpeg->max_v_samp_factor : 1);
  for (long unit = 16; unit <= 32; unit *= 2) {
    long rows = (jpeg->image_height + unit - 1) / unit * unit / mcu_height;
    if (mcus == (rows - jpeg->MCU_rows_in_scan) * jpeg->MCUs_per_row) {
      return true;
    }
  }
  return false;
}

static enum scan_finding walk_scan(struct walk *w, const unsigned char *data, const unsigned char *end) {
  long left = (long)w->jpeg->MCUs_per_row * w->jpeg->MCU_rows_in_scan, interval = w->jpeg->restart_interval;
  struct spare inner = {0}, last = {0};
  int inner_count = 0;
  do {
    data = read_segment(w, data, end);
    long due = interval && interval < left ? interval : left;
    for (left -= due; due > 0 && w->at <= 8 * w->size; due--) {
      skip_mcu(w);
    }
    if (w->at > 8 * w->size) {
      return w->hole ? scan_has_hole : scan_unknown;
    }
    size_t next = next_byte(w);
    bool unclosed = !is_closed(w);
    // Where zeros are the codes of a flat block, they give a hole away only by running on after the rows.
    if (w->hole || (next > w->used + 2 && next < w->size && (unclosed || w->size - next >= long_spare || data == end))) {
      return scan_has_hole;
    }
    if (next < w->used) {
      struct spare *s = left > 0 ? &inner : &last;
      inner_count += left > 0;
      s->bytes += w->used - next;
      s->unclosed |= unclosed;
      s->mcus += w->used - next > 2 && is_filler(w->bytes + next, w->used - next) ? 0 : spare_mcus(w);
    }
  } while (data < end && (*data++ & 0xf8) == JPEG_RST0);
  // A transfer breaks off in one place. Spare bytes before several markers are the camera's habit.
  bool stale = (inner_count == 1 && is_stale(inner)) || (is_stale(last) && !is_rounded_up(w->jpeg, last.mcus));
  if (stale) {
    return scan_has_stale_tail;
  }
  // Other spare bytes than zeros may be the camera's or the buffer's, so they excuse no missing end marker.
  return last.bytes > 0 ? scan_unknown : scan_whole;
}

enum scan_finding examine_scan(j_decompress_ptr jpeg, const unsigned char *data, const unsigned char *end) {
  // A lossless scan has its predictor in Ss.
  if (jpeg_has_multiple_scans(jpeg) || jpeg->arith_code || jpeg->Ss != 0) {
    return scan_unknown;
  }
  struct walk *w = calloc(1, sizeof *w + (end - data) + slack);
  if (!w) {
    return scan_unknown;
  }
  w->jpeg = jpeg;
  for (int i = 0; i < jpeg->comps_in_scan; i++) {
    fill(w->dc[i], jpeg->dc_huff_tbl_ptrs[jpeg->cur_comp_info[i]->dc_tbl_no]);
    fill(w->ac[i], jpeg->ac_huff_tbl_ptrs[jpeg->cur_comp_info[i]->ac_tbl_no]);
  }
  enum scan_finding finding = walk_scan(w, data, end);
  free(w);
  return finding;
}

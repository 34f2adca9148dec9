//go:build cgo

// This is in C because libjpeg leaves a damaged file by longjmp, which must not cross Go's stack.

#define _GNU_SOURCE // for memmem

#include "scan.h"

#include <jerror.h>
#include <setjmp.h>
#include <string.h>

// Encoders write about ten scans. Each costs a pass over the picture, so a small file with thousands would take minutes.
enum { max_scans = 100 };

struct job {
  struct jpeg_decompress_struct jpeg; // first, so that a callback's argument is the job too
  struct jpeg_error_mgr errors;
  struct jpeg_progress_mgr progress;
  jmp_buf leave;
  struct result *result;
  // spare says that libjpeg has met bytes that it had no use for, and ended that it has met the end of the file.
  bool spare, ended;
  // one_scan says that the file has one Huffman-coded scan, as cameras write. If its codes end too soon, libjpeg has a
  // warning for that, so it needs no end marker.
  bool one_scan;
};

#define REFUSE(job, ...) (snprintf((job)->result->fault, sizeof(job)->result->fault, __VA_ARGS__), longjmp((job)->leave, 1))

static void on_error(j_common_ptr jpeg) {
  char message[JMSG_LENGTH_MAX];
  jpeg->err->format_message(jpeg, message);
  REFUSE((struct job *)jpeg, "the image is damaged, or of a kind that is not supported: %s", message);
}

// After most warnings libjpeg goes on, and makes up the pixels that it lacks. A defect could lie among those.
static void on_message(j_common_ptr jpeg, int level) {
  struct job *job = (struct job *)jpeg;
  int code = jpeg->err->msg_code;
  job->spare |= code == JWRN_EXTRANEOUS_DATA;
  job->ended |= code == JWRN_JPEG_EOF;
  if (code == JWRN_HIT_MARKER && job->ended) {
    jpeg->err->msg_code = JWRN_JPEG_EOF; // the marker is libjpeg's own, so this says more
  }
  // Cameras pad their frames and are careless with headers, which costs no pixel.
  int harmless = code == JWRN_EXTRANEOUS_DATA || code == JWRN_JFIF_MAJOR || code == JWRN_NOT_SEQUENTIAL;
  if (level < 0 && !harmless && !(code == JWRN_JPEG_EOF && job->one_scan)) {
    on_error(jpeg);
  }
}

static void on_progress(j_common_ptr jpeg) {
  struct job *job = (struct job *)jpeg;
  if (job->jpeg.input_scan_number > max_scans) {
    REFUSE(job, "the image has more than the limit of %d scans", max_scans);
  }
}

// looks_plain says, after the last row, that the frame has neither spare bytes nor a run of zeros. Most are so, and are
// spared the time of the walk.
static bool looks_plain(const struct job *job, const unsigned char *codes) {
  static const unsigned char zeros[16];
  const unsigned char *read = job->jpeg.src->next_input_byte;
  bool at_end = job->jpeg.unread_marker == JPEG_EOI || (job->jpeg.src->bytes_in_buffer >= 2 && read[0] == 0xff && read[1] == JPEG_EOI);
  return at_end && !job->spare && !job->ended && !memmem(codes, read - codes, zeros, sizeof zeros);
}

// has_all_scans says, once libjpeg has read a file of several scans, that they gave every bit of every color. libjpeg has no
// warning for a file that ends between two scans, and shows it without its fine detail.
static bool has_all_scans(const struct jpeg_decompress_struct *jpeg) {
  bool lossless = !jpeg->progressive_mode && jpeg->Ss != 0;
  for (int color = 0; color < jpeg->num_components && !lossless; color++) {
    // A color gets its table with its first scan.
    if (!jpeg->comp_info[color].quant_table) {
      return false;
    }
    for (int i = 0; jpeg->progressive_mode && i < DCTSIZE2; i++) {
      if (jpeg->coef_bits[color][i] != 0) {
        return false;
      }
    }
  }
  return true;
}

// read_picture leaves every setting at its default, as Pillow and OpenCV do.
static void read_picture(struct job *job, unsigned char *pixels, size_t max_pixels) {
  struct jpeg_decompress_struct *jpeg = &job->jpeg;
  jpeg_read_header(jpeg, TRUE);
  job->spare = false; // bytes between headers are no part of a scan
  const unsigned char *codes = jpeg->src->next_input_byte, *end = codes + jpeg->src->bytes_in_buffer;
  if ((size_t)jpeg->image_width * jpeg->image_height > max_pixels) {
    REFUSE(job, "the image has %ux%u pixels; the limit is %zu in all", jpeg->image_width, jpeg->image_height, max_pixels);
  }
  if (jpeg->out_color_space != JCS_GRAYSCALE && jpeg->out_color_space != JCS_RGB) {
    REFUSE(job, "the image is neither gray nor RGB; CMYK is not supported");
  }
  jpeg_start_decompress(jpeg);
  if (jpeg_has_multiple_scans(jpeg) && !has_all_scans(jpeg)) {
    REFUSE(job, "the image is damaged: its transfer broke off, and it lacks its last scans");
  }
  // A lossless scan has its predictor in Ss.
  job->one_scan = !jpeg_has_multiple_scans(jpeg) && !jpeg->arith_code && jpeg->Ss == 0;
  size_t stride = (size_t)jpeg->output_width * jpeg->output_components;
  while (jpeg->output_scanline < jpeg->output_height) {
    JSAMPROW row = pixels + jpeg->output_scanline * stride;
    jpeg_read_scanlines(jpeg, &row, 1);
  }
  job->result->width = jpeg->output_width;
  job->result->height = jpeg->output_height;
  job->result->channels = jpeg->output_components;
  enum scan scan = job->spare ? scan_doubtful : scan_whole;
  if (job->one_scan && !looks_plain(job, codes)) {
    scan = walk_scan(jpeg, codes, end);
  }
  if (scan == scan_broken) {
    REFUSE(job, "the image is damaged: its transfer broke off, and other bytes stand for some of its rows");
  }
  job->result->doubtful = scan == scan_doubtful;
  job->result->arithmetic = jpeg->arith_code;
}

void decode(const unsigned char *file, size_t size, unsigned char *pixels, size_t max_pixels, struct result *result) {
  struct job job = {.result = result, .progress.progress_monitor = on_progress};
  job.jpeg.err = jpeg_std_error(&job.errors);
  job.errors.error_exit = on_error;
  job.errors.emit_message = on_message;
  if (setjmp(job.leave) == 0) {
    jpeg_create_decompress(&job.jpeg);
    job.jpeg.progress = &job.progress;
    jpeg_mem_src(&job.jpeg, file, size);
    read_picture(&job, pixels, max_pixels);
  }
  jpeg_destroy_decompress(&job.jpeg);
}

//go:build cgo

// This is in C because libjpeg leaves a damaged file by longjmp, which must not cross Go's stack.

#include "decode.h"

#include <jerror.h>
#include <setjmp.h>

// Encoders write about ten scans. Each costs a pass over the picture, so a small file with thousands would take minutes.
enum { max_scans = 100 };

struct job {
  struct jpeg_decompress_struct jpeg; // first, so that a callback's argument is the job too
  struct jpeg_error_mgr errors;
  struct jpeg_progress_mgr progress;
  jmp_buf leave;
  struct result *result;
  // unchecked is where the data begins that is_padding has not seen. It is null until the first scan.
  const unsigned char *unchecked;
};

#define REFUSE(job, ...) (snprintf((job)->result->fault, sizeof(job)->result->fault, __VA_ARGS__), longjmp((job)->leave, 1))

static void on_error(j_common_ptr jpeg) {
  char message[JMSG_LENGTH_MAX];
  jpeg->err->format_message(jpeg, message);
  REFUSE((struct job *)jpeg, "the image is damaged, or of a kind that is not supported: %s", message);
}

// is_padding reports whether so many bytes that libjpeg had no use for were zeros before markers. It may have passed
// several markers since it last told of any, and so does not say where they were.
static int is_padding(struct job *job, long count) {
  const unsigned char *marker = job->jpeg.src->next_input_byte;
  long zeros = 0;
  for (; job->unchecked < marker; job->unchecked++) {
    const unsigned char *at = job->unchecked;
    if (at[0] == 0xff && at[1] != 0) {
      count -= zeros;
    }
    zeros = at[0] == 0 ? zeros + 1 : 0;
  }
  return count <= zeros;
}

// After most warnings libjpeg goes on, and makes up the pixels that it lacks. A defect could lie among those.
static void on_message(j_common_ptr jpeg, int level) {
  struct job *job = (struct job *)jpeg;
  int code = jpeg->err->msg_code;
  // A transfer that breaks off leaves an earlier frame's bytes in the buffer, and they decode as well as any.
  if (code == JWRN_EXTRANEOUS_DATA && job->unchecked && !is_padding(job, jpeg->err->msg_parm.i[0])) {
    REFUSE(job, "the image is damaged: it has more data than its pixels need");
  }
  // Cameras pad their frames and are careless with headers, which costs no pixel.
  int harmless = code == JWRN_EXTRANEOUS_DATA || code == JWRN_JFIF_MAJOR || code == JWRN_NOT_SEQUENTIAL;
  if (level < 0 && !harmless) {
    on_error(jpeg);
  }
}

static void on_progress(j_common_ptr jpeg) {
  struct job *job = (struct job *)jpeg;
  if (job->jpeg.input_scan_number > max_scans) {
    REFUSE(job, "the image has more than the limit of %d scans", max_scans);
  }
}

// read_picture leaves every setting at its default, as Pillow and OpenCV do.
static void read_picture(struct job *job, unsigned char *pixels, size_t max_pixels) {
  struct jpeg_decompress_struct *jpeg = &job->jpeg;
  jpeg_read_header(jpeg, TRUE);
  job->unchecked = jpeg->src->next_input_byte;
  if ((size_t)jpeg->image_width * jpeg->image_height > max_pixels) {
    REFUSE(job, "the image has %ux%u pixels; the limit is %zu in all", jpeg->image_width, jpeg->image_height, max_pixels);
  }
  if (jpeg->out_color_space != JCS_GRAYSCALE && jpeg->out_color_space != JCS_RGB) {
    REFUSE(job, "the image is neither gray nor RGB; CMYK is not supported");
  }
  jpeg_start_decompress(jpeg);
  size_t stride = (size_t)jpeg->output_width * jpeg->output_components;
  while (jpeg->output_scanline < jpeg->output_height) {
    JSAMPROW row = pixels + jpeg->output_scanline * stride;
    jpeg_read_scanlines(jpeg, &row, 1);
  }
  job->result->width = jpeg->output_width;
  job->result->height = jpeg->output_height;
  job->result->channels = jpeg->output_components;
  // Zeros decode too, so only the end marker shows that the rows were the camera's.
  jpeg_finish_decompress(jpeg);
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

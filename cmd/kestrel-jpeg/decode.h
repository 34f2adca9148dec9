#include <stdbool.h>
#include <stdio.h>

#include <jpeglib.h>

#ifndef LIBJPEG_TURBO_VERSION_NUMBER
#error "this must be libjpeg-turbo: other JPEG libraries give other pixels"
#endif

struct result {
  unsigned width, height, channels;
  // doubtful says that the picture is followed by bytes which a broken transfer would leave too.
  bool doubtful;
  // arithmetic says that the file is coded so. Such codes may end anywhere, so nothing shows that they are whole.
  bool arithmetic;
  // fault is empty if the whole picture was decoded.
  char fault[JMSG_LENGTH_MAX + 100];
};

// decode writes a JPEG's rows to pixels, as gray or RGB. That has room for max_pixels of three bytes.
void decode(const unsigned char *file, size_t size, unsigned char *pixels, size_t max_pixels, struct result *result);

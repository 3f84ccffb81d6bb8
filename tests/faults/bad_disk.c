// Preloaded into each part, so that disk.py can make its disk hang or have a bad sector.
// A fault is a name in RULES. `DEVICE` hangs that disk's writes and syncs for as long as it exists.
// `DEVICE-INODE` is a link to the offset of a sector that can be neither read nor written.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

enum { kSectorBytes = 512, kLookGapUs = 20000 };

// The function that this one hides, which may be a sanitizer's.
#define NEXT(name) ((__typeof__(name)*)dlsym(RTLD_NEXT, #name))

static __typeof__(pread)* next_pread;
static __typeof__(pwrite)* next_pwrite;
static __typeof__(fsync)* next_fsync;
static __typeof__(fdatasync)* next_fdatasync;

__attribute__((constructor)) static void find_next(void) {
  next_pread = NEXT(pread);
  next_pwrite = NEXT(pwrite);
  next_fsync = NEXT(fsync);
  next_fdatasync = NEXT(fdatasync);
}

static void await_disk(int file) {
  struct stat status;
  char rule[64];
  if (fstat(file, &status) != 0) return;
  snprintf(rule, sizeof rule, RULES "/%lu", status.st_dev);
  while (access(rule, F_OK) == 0) usleep(kLookGapUs);
}

static bool meets_bad_sector(int file, size_t size, off_t offset) {
  struct stat status;
  char rule[64];
  char text[32] = {0};
  if (size == 0 || fstat(file, &status) != 0) return false;
  snprintf(rule, sizeof rule, RULES "/%lu-%lu", status.st_dev, status.st_ino);
  if (readlink(rule, text, sizeof text - 1) < 0) return false;
  const off_t sector = atol(text) / kSectorBytes * kSectorBytes;
  errno = EIO;
  return offset < sector + kSectorBytes && sector < offset + (off_t)size;
}

ssize_t pread(int file, void* bytes, size_t size, off_t offset) {
  return meets_bad_sector(file, size, offset) ? -1 : next_pread(file, bytes, size, offset);
}

ssize_t pwrite(int file, const void* bytes, size_t size, off_t offset) {
  await_disk(file);
  return meets_bad_sector(file, size, offset) ? -1 : next_pwrite(file, bytes, size, offset);
}

// SQLite uses these names.
extern __typeof__(pread64) pread64 __attribute__((alias("pread")));
extern __typeof__(pwrite64) pwrite64 __attribute__((alias("pwrite")));

int fsync(int file) {
  await_disk(file);
  return next_fsync(file);
}

int fdatasync(int file) {
  await_disk(file);
  return next_fdatasync(file);
}

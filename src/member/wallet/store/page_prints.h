// Knows which state of each page a store's file must have.
//
// Each page is authenticated by itself, so an earlier state of a page is as sound as the latest.
// Its *print*, six bytes of its authentication code, tells the two apart. The first page holds the
// sum of all prints, so the file vouches for itself wherever it is copied.
//
// SQLCipher ends every page with twelve bytes that it never reads, and the *labels* go there:
//
//   first page:  the sum, and a check that tells a sum from the random bytes of an earlier release
//   any other:   the sum and the page's print as they were before the checkpoint that wrote it
//
// A checkpoint writes the first page last. If it is cut short, the pages that it did write still
// say what they replaced, so the old sum can be checked. journal/prints-of-pages.md has the
// reasons.
#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "base/files.h"

namespace pledger::wallet {

using Print = uint64_t;  // Zero for a page that was never written.
Print print_of(ByteView page);

// For one thread at a time.
class PagePrints {
 public:
  // A large store saves its prints beside it, so that opening it need not read every page. That
  // file is believed only if it has the right sum, so it is never synced and may be lost.
  void keep_beside(const std::filesystem::path& store);
  // Takes the saved prints, if they are those of the file with this first page.
  bool load_saved(ByteView first_page);
  // Takes the prints from the file itself, which `next` gives in whole pages. Returns whether they
  // have the sum that the first page says, if it says any.
  Result<bool> load_from(const NextPart& next);

  bool is_current(ByteView page, uint32_t number) const;

  // Returns the page as a checkpoint must write it. The first page must come last.
  Bytes labelled(ByteView page, uint32_t number);
  bool has_unfinished_checkpoint() const { return !written_.empty(); }
  void finish_checkpoint();  // Its first page is durable.
  // For a write that is no part of such a checkpoint, as when a store is made.
  void note_write(ByteView page, uint32_t number);
  void note_truncation(size_t pages);

 private:
  Print print_at(uint32_t number) const;
  void set(uint32_t number, Print print);
  void save();

  std::filesystem::path file_;
  std::vector<Print> prints_;          // From the first page on.
  uint64_t sum_ = 0;                   // Of `prints_`.
  std::map<uint32_t, Print> written_;  // By the checkpoint that is under way, or that failed.
  bool is_saved_ = false;              // `file_` has `prints_`.
};

}  // namespace pledger::wallet

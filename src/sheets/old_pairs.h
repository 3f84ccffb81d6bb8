// A result that release 0.3 or an earlier one wrote has a draw-and-pay as two lines, which name the
// same row of the upload.
#pragma once

#include <map>

#include "sheets/lines.h"

namespace pledger::sheets {

class OldPairs {
 public:
  // `row_of_upload` is empty unless the line is a result's.
  void look_at(const Line& line, std::string_view row_of_upload);
  // Makes one line of each pair, in the place of its draw. A flaw in either half is the whole's.
  void join(std::vector<Line>& lines) const;

 private:
  struct Halves {
    uint32_t draw = 0;
    uint32_t pay = 0;
  };
  std::map<std::pair<std::string /*row*/, std::string /*reference*/>, Halves> halves_;
};

}  // namespace pledger::sheets

// A call that stands for many, each of which is answered by itself.
#pragma once

#include "service/api/call.h"

namespace pledger::service {

// The reply has a line of JSON for each part, in the order in which they are answered, and ends
// after the last. If a part is dropped unanswered, the reply breaks off. Used from `loop`.
class CallParts {
 public:
  CallParts(Loop& loop, Call::Ptr whole, size_t count);

  // A call from the same clerk, with no body. Its answer must be JSON. Take each index once.
  Call::Ptr part(size_t index) const;

 private:
  struct Lines;
  class Line;

  std::shared_ptr<Lines> lines_;
};

}  // namespace pledger::service

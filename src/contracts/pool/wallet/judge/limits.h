// How much of the queue a wallet takes up at once. No outcome may depend on these, so the model is
// also linked with tiny ones in place of limits.cpp.
#pragma once

#include <cstddef>

namespace pledger::pool::judging {

struct Limits {
  size_t waiting_singles;  // Of one lane. Its further requests wait as rows.
  size_t jobs_passing_a_file;
  // How many requests a pass goes past. The further it looks, the more it finds for a counterparty.
  size_t look_ahead;
  size_t least_look_ahead;
  size_t cursor_steps;  // Past blocked rows, in one slice.
  size_t rows_entered;  // Of a file, in one slice.
};

extern const Limits kLimits;

}  // namespace pledger::pool::judging

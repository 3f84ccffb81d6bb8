#pragma once

#include <string>
#include <tl/expected.hpp>
#include <utility>

namespace pledger {

// `code` is a stable snake_case word for programs; `message` tells a person what to do next.
struct Error {
  std::string code;
  std::string message;
};

template <class T = void>
using Result = tl::expected<T, Error>;

inline tl::unexpected<Error> fail(Error error) { return tl::unexpected(std::move(error)); }
inline tl::unexpected<Error> fail(std::string code, std::string message) {
  return fail(Error{std::move(code), std::move(message)});
}

}  // namespace pledger

// Returns the error of a Result from the calling function.
#define PLEDGER_TRY(...)                                         \
  do {                                                           \
    if (const auto& tried_result = (__VA_ARGS__); !tried_result) \
      return ::pledger::fail(tried_result.error());              \
  } while (false)

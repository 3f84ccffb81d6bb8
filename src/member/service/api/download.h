// A reply that may be too long to hold in memory.
#pragma once

#include "service/api/call.h"

namespace pledger::service {

// Long work for a call waits while its client has yet to take more than this.
inline constexpr size_t kMostUnsentBytes = 256 << 10;

// The text leaves in chunks as it is added. Add it from Context::in_next_slice, which waits for a
// slow client. A short text leaves as an ordinary reply, so until the first chunk the call may
// still get an error. After that an error, or dropping the call, breaks the reply off.
// One thread at a time may use it.
class Download {
 public:
  Download(Call::Ptr call, net::Headers headers)
      : call_(std::move(call)), headers_(std::move(headers)) {}

  void add(std::string_view text);
  void finish();

 private:
  Call::Ptr call_;
  net::Headers headers_;
  std::string text_;
  bool has_begun_ = false;
};

// A JSON object, of which one member is a long array.
class JsonDownload {
 public:
  // `before` has the members that come before the array.
  JsonDownload(Call::Ptr call, const std::string& array_name,
               const nlohmann::json& before = nlohmann::json::object(), net::Headers headers = {});

  void add(const nlohmann::json& element);
  void finish(const nlohmann::json& after = nlohmann::json::object());

 private:
  Download download_;
  bool is_empty_ = true;
};

}  // namespace pledger::service

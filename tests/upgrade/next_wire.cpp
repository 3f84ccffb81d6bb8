// Takes the place of validator/server/wire.cpp, to make a release whose consensus messages have one
// more field. This release cannot decode those, so it must never be sent one.
#include <spdlog/spdlog.h>

#include <mutex>

#include "base/codec.h"
#include "validator/messages.h"
#include "validator/ports.h"
#include "validator/server/wire.h"

namespace pledger::validator {
namespace {

constexpr uint32_t kNextVersion = kLinkVersion + 1;
constexpr uint64_t kNewField = 0x6e657874;

bool has_changed(ByteView message, uint32_t version) {
  static const Bytes kSample = *encode_message(order::Message{});
  constexpr size_t kKindEnd = 2;  // The version, and the first byte of the variant's index.
  return version == kNextVersion && message.size() > kKindEnd &&
         std::ranges::equal(message.first(kKindEnd), ByteView(kSample).first(kKindEnd));
}

}  // namespace

WireVersions wire_versions() { return {kLinkVersion, kNextVersion}; }

net::SharedBytes frame_of(net::SharedBytes message, uint32_t version) {
  if (!has_changed(*message, version)) return message;
  Bytes frame = *message;
  append_encoded(frame, kNewField);
  return net::share(std::move(frame));
}

ByteView message_in(ByteView frame, uint32_t version) {
  if (!has_changed(frame, version) || frame.size() < sizeof kNewField) return frame;
  static std::once_flag first;
  std::call_once(first, [] { spdlog::info("a peer speaks the next version"); });
  return frame.first(frame.size() - sizeof kNewField);
}

}  // namespace pledger::validator

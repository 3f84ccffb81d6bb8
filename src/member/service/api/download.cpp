#include "service/api/download.h"

namespace pledger::service {
namespace {

constexpr size_t kChunkBytes = 64 << 10;

net::Headers of_json(net::Headers headers) {
  headers.emplace(headers.begin(), "Content-Type", "application/json");
  return headers;
}

}  // namespace

void Download::add(std::string_view text) {
  text_ += text;
  if (text_.size() < kChunkBytes) return;
  if (!std::exchange(has_begun_, true)) call_->begin_stream(headers_);
  call_->write(net::share(text_));
  text_.clear();
}

void Download::finish() {
  call_->send({.headers = std::move(headers_), .body = {net::share(text_)}});
}

JsonDownload::JsonDownload(Call::Ptr call, const std::string& array_name,
                           const nlohmann::json& before, net::Headers headers)
    : download_(std::move(call), of_json(std::move(headers))) {
  std::string head = to_text(before);
  head.pop_back();
  download_.add(head + (before.empty() ? "" : ",") + to_text(array_name) + ":[");
}

void JsonDownload::add(const nlohmann::json& element) {
  download_.add(std::exchange(is_empty_, false) ? "\n" : ",\n");
  download_.add(to_text(element));
}

void JsonDownload::finish(const nlohmann::json& after) {
  download_.add((after.empty() ? "]" : "],") + to_text(after).substr(1) + "\n");
  download_.finish();
}

}  // namespace pledger::service

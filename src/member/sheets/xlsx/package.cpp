#include "sheets/xlsx/package.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <expat.h>
#include <zip.h>

#include <filesystem>

namespace pledger::sheets::xlsx {
namespace {

constexpr int kBlockBytes = 1 << 16;
// The parser holds a whole tag or text in memory, and a little for each open element.
constexpr size_t kMaxBytesBetweenTags = 1 << 20;
constexpr size_t kMaxDepth = 100;

std::string_view without_prefix(std::string_view name) { return name.substr(name.find(':') + 1); }

// Part names have no case, and some Windows programs write them with backslashes.
std::string plain_name(std::string_view part) {
  std::string name = absl::AsciiStrToLower({part.data(), part.size()});
  std::ranges::replace(name, '\\', '/');
  return std::filesystem::path("/" + name).lexically_normal();
}

// A writer may offer a `Choice` to readers that know its extensions. Others must read the
// `Fallback` as if it stood in the place of both (ECMA-376 part 3).
bool is_wrapper(std::string_view name) { return name == "AlternateContent" || name == "Fallback"; }

struct Reading {
  XML_Parser parser;
  const Handlers& handlers;
  std::string text;
  std::vector<std::string> entered = {""};
  size_t depth = 0;
  size_t depth_passed_over = 0;
  size_t bytes_since_tag = 0;
  bool is_wanted = true;

  static Reading& of(void* self) { return *static_cast<Reading*>(self); }

  void start(std::string_view name, const char** attributes) {
    if (depth_passed_over > 0 || name == "Choice") {
      ++depth_passed_over;
    } else if (is_wrapper(name)) {
      return;
    } else if (handlers.on_start({name, entered.back(), attributes}) == Then::enter) {
      entered.emplace_back(name);
    } else {
      depth_passed_over = 1;
    }
  }

  void end(std::string_view name) {
    if (depth_passed_over > 0) {
      --depth_passed_over;
    } else if (!is_wrapper(name)) {
      entered.pop_back();
      is_wanted = handlers.on_end(name, text);
    }
  }

  static void on_start(void* self, const char* name, const char** attributes) {
    Reading& reading = of(self);
    reading.text.clear();
    reading.bytes_since_tag = 0;
    if (++reading.depth > kMaxDepth) XML_StopParser(reading.parser, XML_FALSE);
    if (reading.is_wanted) reading.start(without_prefix(name), attributes);
  }

  static void on_end(void* self, const char* name) {
    Reading& reading = of(self);
    --reading.depth;
    reading.bytes_since_tag = 0;
    if (reading.is_wanted) reading.end(without_prefix(name));
    reading.text.clear();
  }

  static void on_text(void* self, const char* text, int size) { of(self).text.append(text, size); }

  // Workbooks have no document type, and its entities could expand without limit.
  static void on_document_type(void* self, const char* /*name*/, const char* /*system*/,
                               const char* /*public_id*/, int /*has_subset*/) {
    XML_StopParser(of(self).parser, XML_FALSE);
  }
};

}  // namespace

tl::unexpected<Error> damaged() {
  return fail("unreadable_workbook",
              "this workbook is damaged or is not .xlsx: save it as .xlsx, or as CSV UTF-8");
}

tl::unexpected<Error> too_large() {
  return fail("too_large",
              "the workbook is too large once unpacked: split it, or save the sheet "
              "alone");
}

std::string_view Element::operator[](std::string_view attribute) const {
  for (const char** pair = attributes; *pair != nullptr; pair += 2) {
    if (without_prefix(pair[0]) == attribute) return pair[1];
  }
  return {};
}

bool Element::is_set(std::string_view attribute, bool if_absent) const {
  const std::string_view value = (*this)[attribute];
  return value.empty() ? if_absent : value != "0" && value != "false";
}

std::optional<double> Element::number(std::string_view attribute) const {
  const std::string_view text = (*this)[attribute];
  double value = 0;
  return absl::SimpleAtod({text.data(), text.size()}, &value) ? std::optional(value) : std::nullopt;
}

std::optional<size_t> index_in(std::string_view text) {
  size_t index = 0;
  return absl::SimpleAtoi({text.data(), text.size()}, &index) ? std::optional(index) : std::nullopt;
}

Result<Package> Package::open(ByteView file) {
  zip_source_t* source = zip_source_buffer_create(file.data(), file.size(), 0, nullptr);
  zip_t* archive = zip_open_from_source(source, ZIP_RDONLY, nullptr);
  if (archive == nullptr) {
    zip_source_free(source);
    return damaged();
  }
  Package package;
  package.archive_.reset(archive, zip_discard);
  package.entries_ = std::make_shared<std::map<std::string, size_t>>();
  for (zip_int64_t entry = 0; entry < zip_get_num_entries(archive, 0); ++entry) {
    const char* name = zip_get_name(archive, entry, 0);
    // Of two parts with one name, a spreadsheet might show the other.
    if (name == nullptr || !package.entries_->emplace(plain_name(name), entry).second) {
      return damaged();
    }
  }
  return package;
}

bool Package::has(std::string_view part) const { return entries_->contains(plain_name(part)); }

Result<> Package::read(std::string_view part, const Handlers& handlers) {
  if (!has(part)) return damaged();
  const std::unique_ptr<zip_file_t, int (*)(zip_file_t*)> file(
      zip_fopen_index(archive_.get(), entries_->at(plain_name(part)), 0), zip_fclose);
  if (!file) return damaged();
  const std::unique_ptr<XML_ParserStruct, void (*)(XML_Parser)> parser(XML_ParserCreate(nullptr),
                                                                       XML_ParserFree);
  Reading reading{parser.get(), handlers};
  XML_SetUserData(parser.get(), &reading);
  XML_SetElementHandler(parser.get(), Reading::on_start, Reading::on_end);
  XML_SetCharacterDataHandler(parser.get(), Reading::on_text);
  XML_SetStartDoctypeDeclHandler(parser.get(), Reading::on_document_type);
  std::string block(kBlockBytes, '\0');
  // The last read, which gives no bytes, is the one that checks the part's checksum.
  for (int size = 1; size > 0 && reading.is_wanted;) {
    size = static_cast<int>(zip_fread(file.get(), block.data(), block.size()));
    if (size < 0) return damaged();
    unpacked_bytes_ += size;
    reading.bytes_since_tag += size;
    if (unpacked_bytes_ > kMaxUnpackedBytes || reading.bytes_since_tag > kMaxBytesBetweenTags) {
      return too_large();
    }
    if (XML_Parse(parser.get(), block.data(), size, size == 0 ? 1 : 0) != XML_STATUS_OK) {
      return damaged();
    }
  }
  return {};
}

}  // namespace pledger::sheets::xlsx

#include "iso20022/xml.h"

#include <absl/strings/ascii.h>
#include <expat.h>
#include <fmt/format.h>
#include <unicode/ucnv.h>

#include <memory>

namespace pledger::iso20022 {
namespace {

void collect(const Element& from, std::string_view path, std::vector<const Element*>& found) {
  const size_t slash = path.find('/');
  for (const Element& child : from.children) {
    if (child.name != path.substr(0, slash)) continue;
    slash == path.npos ? found.push_back(&child) : collect(child, path.substr(slash + 1), found);
  }
}

// Expat knows UTF-8, UTF-16 and ISO-8859-1. It asks for the table of any other declared encoding.
int describe_encoding(void* /*unused*/, const char* name, XML_Encoding* encoding) {
  UErrorCode status = U_ZERO_ERROR;
  const icu::LocalUConverterPointer converter(ucnv_open(name, &status));
  if (U_FAILURE(status) || ucnv_getMaxCharSize(converter.getAlias()) != 1) return XML_STATUS_ERROR;
  ucnv_setToUCallBack(converter.getAlias(), UCNV_TO_U_CALLBACK_STOP, nullptr, nullptr, nullptr,
                      &status);
  for (int code = 0; code <= UINT8_MAX; ++code) {
    const char byte = static_cast<char>(code);
    const char* next = &byte;
    status = U_ZERO_ERROR;
    ucnv_reset(converter.getAlias());
    const UChar32 character = ucnv_getNextUChar(converter.getAlias(), &next, &byte + 1, &status);
    encoding->map[code] = U_SUCCESS(status) ? character : -1;
  }
  return XML_STATUS_OK;
}

class TreeBuilder {
 public:
  TreeBuilder(XML_Parser parser, const OnElement& on_element)
      : parser_(parser), on_element_(on_element) {
    XML_SetUserData(parser, this);
    XML_SetUnknownEncodingHandler(parser, describe_encoding, nullptr);
    XML_SetElementHandler(
        parser,
        [](void* self, const char* name, const char** attributes) {
          of(self).start(name, attributes);
        },
        [](void* self, const char*) { of(self).end(); });
    XML_SetCharacterDataHandler(parser, [](void* self, const char* text, int size) {
      of(self).add({text, static_cast<size_t>(size)});
    });
    XML_SetStartDoctypeDeclHandler(parser, [](void* self, auto...) {
      of(self).stop({"bad_document", "the file has a DOCTYPE, which no ISO 20022 message has"});
    });
  }

  const std::optional<Error>& fault() const { return fault_; }
  Element take_root() {
    std::vector<Element>& roots = open_.front().element.children;
    return roots.empty() ? Element() : std::move(roots.front());
  }

 private:
  struct Open {
    Element element;
    size_t kept_before = 0;
  };

  static TreeBuilder& of(void* self) { return *static_cast<TreeBuilder*>(self); }

  // Expat may still call a handler afterwards.
  void stop(Error error) {
    if (!fault_) fault_ = std::move(error);
    XML_StopParser(parser_, XML_FALSE);
  }

  void start(std::string_view name, const char** attributes) {
    if (fault_) return;
    if (open_.size() > kMaxDepth || kept_ >= kMaxElementsKept) {
      return stop({"too_large", fmt::format("the file's elements are over {} deep, or over {} are "
                                            "in one entry or outside all entries",
                                            kMaxDepth, kMaxElementsKept)});
    }
    Element element{.name = std::string(name.substr(name.rfind(':') + 1)),
                    .line = XML_GetCurrentLineNumber(parser_)};
    for (; *attributes != nullptr; attributes += 2) {
      if (std::string_view(attributes[0]) == "Ccy") element.currency = attributes[1];
    }
    open_.back().element.text.clear();
    open_.push_back({std::move(element), kept_++});
  }

  void add(std::string_view text) {
    Element& element = open_.back().element;
    if (fault_ || !element.children.empty()) return;
    if (element.text.empty()) {  // So that indentation costs nothing.
      text.remove_prefix(std::min(text.size(), text.find_first_not_of(" \t\r\n")));
    }
    element.text += text;
    if (element.text.size() > kMaxTextBytes) {
      stop({"too_large", fmt::format("line {}: an element has over {} KiB of text", element.line,
                                     kMaxTextBytes >> 10)});
    }
  }

  void end() {
    if (fault_) return;
    Open ended = std::move(open_.back());
    open_.pop_back();
    absl::RemoveExtraAsciiWhitespace(&ended.element.text);
    std::ranges::replace_if(ended.element.text, absl::ascii_isspace, ' ');
    Element& parent = open_.back().element;
    const Result<bool> is_used_up = on_element_(ended.element, parent);
    if (!is_used_up) return stop(is_used_up.error());
    *is_used_up ? void(kept_ = ended.kept_before)
                : parent.children.push_back(std::move(ended.element));
  }

  XML_Parser parser_;
  const OnElement& on_element_;
  std::vector<Open> open_{1};  // The first stands for the file.
  size_t kept_ = 0;
  std::optional<Error> fault_;
};

}  // namespace

const Element* Element::find(std::string_view path) const {
  const size_t slash = path.find('/');
  for (const Element& child : children) {
    if (child.name != path.substr(0, slash)) continue;
    if (const Element* found = slash == path.npos ? &child : child.find(path.substr(slash + 1)))
      return found;
  }
  return nullptr;
}

std::vector<const Element*> Element::all(std::string_view path) const {
  std::vector<const Element*> found;
  collect(*this, path, found);
  return found;
}

std::string Element::text_at(std::initializer_list<std::string_view> paths) const {
  for (const std::string_view path : paths) {
    if (const Element* found = find(path); found && !found->text.empty()) return found->text;
  }
  return "";
}

std::vector<std::string> Element::texts_at(std::string_view path) const {
  std::vector<std::string> texts;
  for (const Element* found : all(path)) {
    if (!found->text.empty()) texts.push_back(found->text);
  }
  return texts;
}

Result<Element> read_xml(ByteView file, const OnElement& on_element) {
  if (file.size() > kMaxFileBytes) {
    return fail("too_large", fmt::format("the file is over {} MiB", kMaxFileBytes >> 20));
  }
  const std::unique_ptr<XML_ParserStruct, void (*)(XML_Parser)> parser(XML_ParserCreate(nullptr),
                                                                       XML_ParserFree);
  TreeBuilder builder(parser.get(), on_element);
  std::string_view text = as_text(file);
  // Some banks send a blank line first, which XML forbids before a declaration.
  if (const size_t first = text.find_first_not_of(" \t\r\n");
      first != text.npos && text.substr(first).starts_with("<?xml")) {
    text.remove_prefix(first);
  }
  if (XML_Parse(parser.get(), text.data(), static_cast<int>(text.size()), XML_TRUE) ==
      XML_STATUS_OK) {
    return builder.take_root();
  }
  if (builder.fault()) return fail(*builder.fault());
  return fail("bad_document",
              fmt::format("line {}: {}. The file must be whole XML, in UTF-8, UTF-16 or a declared "
                          "encoding of single bytes such as ISO-8859-15, and not zipped",
                          XML_GetCurrentLineNumber(parser.get()),
                          XML_ErrorString(XML_GetErrorCode(parser.get()))));
}

tl::unexpected<Error> fault_in(const Element& element, std::string_view problem) {
  return fail("bad_document", fmt::format("line {}: {} {}", element.line, element.name, problem));
}

}  // namespace pledger::iso20022

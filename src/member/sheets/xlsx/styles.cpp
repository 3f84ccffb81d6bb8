#include "sheets/xlsx/styles.h"

#include <map>

namespace pledger::sheets::xlsx {
namespace {

constexpr size_t kMaxStyles = 65'536;  // Excel's own limit is a little lower.
constexpr size_t kMaxNumberFormats = 4'096;
constexpr size_t kMaxBytesOfFormatCodes = 1 << 20;

// The element's attribute as an index into `items`. One that is absent means the first.
template <class Item>
const Item* named_by(std::string_view attribute, const std::vector<Item>& items) {
  static const Item kNone{};
  const auto index = attribute.empty() ? 0 : index_in(attribute);
  if (index && *index < items.size()) return &items[*index];
  return index == 0 ? &kNone : nullptr;
}

// The lists that a style refers to come before the styles, so each is resolved as it is read.
class StylesReader {
 public:
  explicit StylesReader(const Palette& palette) : palette_(palette) {}

  Then on_start(const Element& element) {
    if (element.parent.empty()) return Then::enter;
    if (element.name == "numFmt") code_bytes_ += element["formatCode"].size() + 1;
    if (list_.empty()) {
      if (!is_among(element.name, {"numFmts", "fonts", "fills", "borders", "cellXfs", "dxfs"})) {
        return Then::pass_over;
      }
      list_ = element.name;
    } else if (element.parent == list_) {
      add_item(element);
    } else {
      read_detail(element);
    }
    return Then::enter;
  }

  bool on_end(std::string_view name, const std::string& /*text*/) {
    if (name == list_) list_.clear();
    return fits();
  }

  Result<Styles> finish() && {
    if (!fits()) return too_large();
    Styles styles{.overlays = std::move(overlays_)};
    if (!styles_.empty()) styles.of_cells = std::move(styles_);
    for (const Style& style : styles.of_cells) {
      styles.font_colours.emplace(style.font.colour.empty() ? kBlack : style.font.colour);
      styles.fills.insert(style.fill);
    }
    return styles;
  }

 private:
  struct Border {
    bool has_diagonal = false;
    bool crosses_out = false;
  };

  bool fits() const {
    return formats_.size() <= kMaxNumberFormats && code_bytes_ <= kMaxBytesOfFormatCodes &&
           std::max({styles_.size(), fonts_.size(), fills_.size(), borders_.size(),
                     overlays_.size()}) <= kMaxStyles;
  }

  void add_item(const Element& element) {
    if (list_ == "numFmts") {
      const auto id = index_in(element["numFmtId"]);
      if (id) formats_[*id] = std::make_shared<ShownAs>(element["formatCode"]);
    } else if (list_ == "fonts") {
      fonts_.emplace_back();
    } else if (list_ == "fills") {
      fills_.emplace_back();
    } else if (list_ == "borders") {
      borders_.push_back({element.is_set("diagonalUp") || element.is_set("diagonalDown")});
    } else if (list_ == "dxfs") {
      overlays_.emplace_back();
    } else {
      styles_.push_back(style_of(element));
    }
  }

  void read_detail(const Element& element) {
    if (list_ == "fonts") {
      fonts_.back().read(element, palette_);
    } else if (list_ == "dxfs") {
      overlays_.back().read(element, palette_);
    } else if (list_ == "borders" && element.name == "diagonal") {
      Border& border = borders_.back();
      border.crosses_out = border.has_diagonal && !is_among(element["style"], {"", "none"});
    } else if (list_ == "fills") {
      fills_.back().read(element, palette_);
    }
  }

  Style style_of(const Element& element) {
    const std::string_view id = element["numFmtId"];
    const size_t format = id.empty() ? 0 : index_in(id).value_or(SIZE_MAX);
    auto& shown_as = formats_[format];
    if (!shown_as) shown_as = std::make_shared<ShownAs>(built_in_format(format));
    const Font* font = named_by(element["fontId"], fonts_);
    const Fill* fill = named_by(element["fillId"], fills_);
    const Border* border = named_by(element["borderId"], borders_);
    if (font == nullptr || fill == nullptr || border == nullptr) {
      return {shown_as, {.flaws = {Flaw::unknown_markup}}};
    }
    Style style{shown_as, *font, fill->of_cell()};
    style.font.flaws.add(Flaw::struck_out, border->crosses_out);
    return style;
  }

  const Palette& palette_;
  std::string list_;
  size_t code_bytes_ = 0;
  std::map<size_t, std::shared_ptr<const ShownAs>> formats_;
  std::vector<Font> fonts_;
  std::vector<Fill> fills_;
  std::vector<Border> borders_;
  std::vector<Style> styles_;
  std::vector<Overlay> overlays_;
};

}  // namespace

void Overlay::read(const Element& element, const Palette& palette) {
  if (element.parent == "font") {
    font.read(element, palette);
  } else if (element.name == "numFmt") {
    shown_as = std::make_shared<ShownAs>(element["formatCode"]);
  } else if (is_among(element.parent, {"patternFill", "stop"})) {
    paint.read(element, palette);
    fill = paint.of_overlay();
  } else if (element.parent == "dxf") {
    font.flaws.add(
        Flaw::unknown_markup,
        !is_among(element.name, {"font", "fill", "border", "alignment", "protection", "extLst"}));
  }
}

bool Styles::may_be_changed_by(const Overlay& overlay) const {
  const std::string& colour = overlay.font.colour;
  if (!overlay.font.flaws.is_empty() || overlay.shown_as) return true;
  if (colour.empty()) return !overlay.fill.empty() && font_colours.contains(overlay.fill);
  return overlay.fill.empty() ? fills.contains(colour) : is_lost_on(colour, overlay.fill);
}

Result<Styles> read_styles(Package& package, const std::string& part, const Palette& palette) {
  StylesReader reader(palette);
  PLEDGER_TRY(package.read(part, {std::bind_front(&StylesReader::on_start, &reader),
                                  std::bind_front(&StylesReader::on_end, &reader)}));
  return std::move(reader).finish();
}

}  // namespace pledger::sheets::xlsx

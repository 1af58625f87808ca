#include "api/http/routes/prometheus_text.h"

#include <fmt/format.h>

#include <cmath>
#include <iterator>
#include <map>
#include <utility>

namespace epochgraph {
namespace {

std::string_view get_family_name(const MetricSample& sample) {
  const std::string_view name = sample.name;
  return sample.type == MetricType::kHistogram ? name.substr(0, name.rfind('_')) : name;
}

std::string_view get_metric_type_name(MetricType type) {
  if (type == MetricType::kCounter) return "counter";
  return type == MetricType::kHistogram ? "histogram" : "gauge";
}

void append_escaped(std::string_view text, bool is_label_value, std::string& output) {
  for (const char character : text) {
    if (character == '\\' || character == '\n' || (character == '"' && is_label_value)) {
      output.push_back('\\');
    }
    output.push_back(character == '\n' ? 'n' : character);
  }
}

void append_sample(const MetricSample& sample, std::string& output) {
  output.append("epochgraph_").append(sample.name);
  char separator = '{';
  for (const auto& [name, value] : sample.labels) {
    output.append(1, std::exchange(separator, ',')).append(name).append("=\"");
    append_escaped(value, true, output);
    output.push_back('"');
  }
  if (!sample.labels.empty()) output.push_back('}');
  if (std::isinf(sample.value)) {
    output.append(sample.value > 0 ? " +Inf\n" : " -Inf\n");
  } else {
    fmt::format_to(std::back_inserter(output), " {}\n", sample.value);
  }
}

}  // namespace

std::string format_prometheus_text(const MetricSamples& samples) {
  std::map<std::string_view, std::string> families;
  for (const MetricSample& sample : samples) {
    const std::string_view name = get_family_name(sample);
    std::string& text = families[name];
    if (text.empty()) {
      text = fmt::format("# HELP epochgraph_{} ", name);
      append_escaped(sample.help, false, text);
      text += fmt::format("\n# TYPE epochgraph_{} {}\n", name, get_metric_type_name(sample.type));
    }
    append_sample(sample, text);
  }
  std::string output;
  for (const auto& [name, text] : families) output += text;
  return output;
}

}  // namespace epochgraph

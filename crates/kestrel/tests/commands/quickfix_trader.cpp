// A QuickFIX initiator that follows commands on standard input. Its one argument is a QuickFIX settings file.
//
// A command is "TYPE TAG=VALUE|TAG=VALUE...". It prints "logon", "logout" with a Logout that has a text, each
// application message that passes validation against the data dictionary, and "invalid" with each session-level Reject
// that it sends or receives.

#include <algorithm>
#include <iostream>
#include <sstream>

#include <quickfix/Application.h>
#include <quickfix/FileStore.h>
#include <quickfix/Session.h>
#include <quickfix/SessionSettings.h>
#include <quickfix/SocketInitiator.h>

class Trader : public FIX::NullApplication {
  static void printMessage(const char* prefix, const FIX::Message& message) {
    std::string text = message.toString();
    std::replace(text.begin(), text.end(), '\1', '|');
    std::cout << prefix << text << std::endl;
  }

  static bool hasType(const FIX::Message& message, const char* type) { return message.getHeader().getField(35) == type; }

  void onLogon(const FIX::SessionID&) override { std::cout << "logon" << std::endl; }

  void toAdmin(FIX::Message& message, const FIX::SessionID&) override {
    if (hasType(message, "A")) message.setField(554, "secret");
    if (hasType(message, "3")) printMessage("invalid ", message);
  }

  void fromAdmin(const FIX::Message& message, const FIX::SessionID&) noexcept override {
    if (hasType(message, "3")) printMessage("invalid ", message);
    if (hasType(message, "5") && message.isSetField(58)) printMessage("logout ", message);
  }

  void fromApp(const FIX::Message& message, const FIX::SessionID&) noexcept override { printMessage("", message); }
};

int main(int, char** arguments) {
  FIX::SessionSettings settings(arguments[1]);
  Trader trader;
  FIX::FileStoreFactory store(settings);
  FIX::SocketInitiator initiator(trader, store, settings);
  initiator.start();
  for (std::string type, fields; std::cin >> type >> fields;) {
    FIX::Message message;
    message.getHeader().setField(35, type);
    if (type != "H") message.setField(FIX::TransactTime());
    std::istringstream stream(fields);
    for (std::string field; std::getline(stream, field, '|');) {
      int tag = std::stoi(field);
      FIX::FieldMap& section = FIX::Message::isHeaderField(tag) ? static_cast<FIX::FieldMap&>(message.getHeader()) : message;
      section.setField(tag, field.substr(field.find('=') + 1));
    }
    FIX::Session::sendToTarget(message, *settings.getSessions().begin());
  }
  initiator.stop();
}

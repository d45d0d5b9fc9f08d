package dev.fdrepair.sql.wire;

/** The types of the server's messages. */
enum Response {
  PARSE_COMPLETE('1'),
  BIND_COMPLETE('2'),
  CLOSE_COMPLETE('3'),
  COMMAND_COMPLETE('C'),
  DATA_ROW('D'),
  ERROR('E'),
  COPY_IN('G'),
  COPY_OUT('H'),
  EMPTY_QUERY('I'),
  BACKEND_KEY_DATA('K'),
  NOTICE('N'),
  AUTHENTICATION('R'),
  PARAMETER_STATUS('S'),
  ROW_DESCRIPTION('T'),
  READY_FOR_QUERY('Z'),
  COPY_DONE('c'),
  COPY_DATA('d'),
  NO_DATA('n'),
  PORTAL_SUSPENDED('s'),
  PARAMETER_DESCRIPTION('t'),
  NEGOTIATE_PROTOCOL_VERSION('v');

  private final char type;

  Response(char type) {
    this.type = type;
  }

  char getType() {
    return type;
  }
}

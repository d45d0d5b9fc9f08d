<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.fdrepair</groupId>
    <artifactId>fdrepair-parent</artifactId>
    <version>0.3.1</version>
  </parent>
  <artifactId>fdrepair-repair</artifactId>
  <description>The repair algorithm, against the scan and exchange interfaces.</description>

  <dependencies>
    <dependency>
      <groupId>dev.fdrepair</groupId>
      <artifactId>fdrepair-core</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.fdrepair</groupId>
      <artifactId>fdrepair-workload</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <executions>
          <execution>
            <id>default-testCompile</id>
            <configuration>
              <!-- testkit depends on this module, so the tests compile its in-process cluster themselves. -->
              <compileSourceRoots>
                <root>${project.basedir}/src/test/java</root>
                <root>${project.basedir}/../testkit/src/main/java/dev/fdrepair/testkit/local</root>
              </compileSourceRoots>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
